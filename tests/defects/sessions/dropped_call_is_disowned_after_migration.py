#!/usr/bin/python3
"""A block goes on from a savepoint after a statement has timed out. A migration changes that statement's types, and the true repeat hears 55T06.

Promise: a repeated block gets 55T05, and only another request gets 55T06 (P74, P75).
"""
import asyncio, importlib.util
from psycopg2.extensions import parse_dsn
from common import cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("asyncpg"):
    not_staged("it needs python3-asyncpg")
import asyncpg

UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1"
# The column's type, the change, the request's value, and another.
CASES = [
    ("integer", "ALTER v TYPE numeric", 5, 6),
    ("real", "ALTER v TYPE float8", 0.1, 0.2),
    ("text", "ALTER v TYPE uuid USING v::uuid", UUID + "1", UUID + "2"),
    ("json", "ALTER v TYPE jsonb USING v::jsonb", '{"b":1,"a":2}', "{}"),
    ("text", "RENAME v TO w", "a", "b"),
]


async def send(connection, table, value):
    """The errors that the block gets. It goes on from the savepoint, whatever it is told."""
    await connection.execute(f"SET tidemark.request_id = '{table}'; BEGIN; SAVEPOINT a")
    waits, errors = f"INSERT INTO {table} (k, v) VALUES ((pg_advisory_xact_lock(1) IS NULL)::int, $1)", []
    for step in (waits, value), ("ROLLBACK TO a",), ("INSERT INTO log VALUES (1)",), ("COMMIT",):
        try:
            await connection.execute(*step)
        except asyncpg.PostgresError as error:
            errors.append(error.sqlstate)
    return errors


async def main(site):
    admin, login, wrong = connect(site), parse_dsn(site["dsn"]), []
    login = {name: login[name] for name in ("host", "port", "user", "password")}
    settings = {"statement_timeout": "60s", "lock_timeout": "20ms"}
    connection = await asyncpg.connect(**login, database="tidemark", statement_cache_size=0, server_settings=settings)
    sql(admin, "SET statement_timeout = '60s'; CREATE TABLE log (n int)"), sql(admin, "SELECT pg_advisory_lock(1)")
    for number, (of, change, value, other) in enumerate(CASES):
        sql(admin, f"CREATE TABLE t{number} (k integer, v {of})")
        if (first := await send(connection, f"t{number}", value)) != ["55P03"]:
            not_staged(f"the first attempt got {first}")
        sql(admin, f"ALTER TABLE t{number} {change}")
        repeat, another = [await send(connection, f"t{number}", it) for it in (value, other)]
        if set(repeat) != {"55T05"} or another[:1] != ["55T06"]:
            wrong.append(f"{of}, {change}: the repeat got {repeat}, and another request {another}")
    await connection.close()
    return wrong + ["a request ran twice"] * (sql(admin, "SELECT count(*) FROM log") != [(len(CASES),)])


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    wrong = asyncio.run(main(sites["A"]))
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
