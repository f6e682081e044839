#!/usr/bin/python3
"""asyncpg repeats INSERT ... RETURNING * after ADD COLUMN. It is told of the new columns, and so gets 55T05 and not its first answer.

Promise: a repeat gets the first answer (P74). The driver keeps the statement, so its next request must still get the new columns.
"""
import asyncio, importlib.util
from psycopg2.extensions import parse_dsn
from common import ONE_SITE, cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("asyncpg"):
    not_staged("it needs python3-asyncpg")
import asyncpg


async def insert(site, *ids):
    login = {name: parse_dsn(site["dsn"])[name] for name in ("host", "port", "user", "password")}
    connection, told = await asyncpg.connect(**login, database="tidemark", server_settings={"statement_timeout": "60s"}), []
    for id in ids:
        try:
            told.append(tuple(await connection.fetchrow(f"INSERT INTO log (n) VALUES ($1) RETURNING tidemark.request_id('{id}'), *", id))[1:])
        except asyncpg.PostgresError as error:
            told.append(error.sqlstate)
    await connection.close()
    return told


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int)")
    told = asyncio.run(insert(sites["A"], 1))
    sql(admin, "ALTER TABLE log ADD note text")
    told += asyncio.run(insert(sites["A"], 1, 1, 2, 2)) + sql(admin, "SELECT count(*) FROM log")
    verdict(told != [(1,)] * 3 + [(2, None)] * 2 + [(2,)], f"the attempts and the count gave {told}")
