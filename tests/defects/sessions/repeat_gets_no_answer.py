#!/usr/bin/python3
"""A repeat that has no BEGIN is told that it has committed (55T05), but is not given its first answer.

That happens if it has been told of other columns than the first answer has, or has had large answers before it commits, as at a COPY after
a query. Nothing takes effect twice. Broken: a repeat gets the first answer, and only a block gets 55T05 (P74).
"""
import asyncio, importlib.util, io
import psycopg2
from psycopg2.extensions import parse_dsn
from common import cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("asyncpg"):
    not_staged("it needs python3-asyncpg")
import asyncpg


async def insert(site):
    login = {name: parse_dsn(site["dsn"])[name] for name in ("host", "port", "user", "password")}
    connection = await asyncpg.connect(**login, database="tidemark", server_settings={"statement_timeout": "60s"})
    await connection.execute("SET tidemark.request_id = 'insert'")
    try:
        return tuple(await connection.fetchrow("INSERT INTO log (n) VALUES ($1) RETURNING *", 1))
    except asyncpg.PostgresError as error:
        return error.sqlstate
    finally:
        await connection.close()


def copy(connection):
    cursor = connection.cursor()
    text = "SET tidemark.request_id = 'copy'; SELECT repeat('x', 100000); COPY log (n) FROM STDIN"
    try:
        cursor.copy_expert(text, io.StringIO("2\n"))
        return cursor.rowcount
    except psycopg2.Error as error:
        return error.pgcode


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int)")
    if (first := [asyncio.run(insert(sites["A"])), copy(admin)]) != [(1,), 1]:
        not_staged(f"the first attempts got {first}")
    sql(admin, "ALTER TABLE log ADD note text")
    again = [asyncio.run(insert(sites["A"])), copy(admin)]
    verdict(again != first, f"the first attempts got {first}, and their repeats {again}")
