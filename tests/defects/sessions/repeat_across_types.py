#!/usr/bin/python3
"""asyncpg repeats a request after a migration, by itself and in a block. It encodes each value by the type that it is told.

Promises: a repeat gets the first answer, or 55T05 in a block (P74), and other parameters get 55T06 (P75).
"""
import asyncio, datetime, decimal, importlib.util
from psycopg2.extensions import parse_dsn
from common import ONE_SITE, cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("asyncpg"):
    not_staged("it needs python3-asyncpg")
import asyncpg

UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1"
# The column's type, the change, the request's value, and another.
CASES = [
    ("integer", "ALTER v TYPE bigint", 5, 6),
    ("integer", "ALTER v TYPE numeric", 5, decimal.Decimal("5.4")),
    ("integer", "ALTER v TYPE float8", 50, 5),
    ("real", "ALTER v TYPE float8", 0.1, 0.2),
    ("numeric", "ALTER v TYPE float8", decimal.Decimal("1.50"), 15),
    ("float8", "ALTER v TYPE numeric", 0.1, 0.11),
    # SQL shows these with an exponent under one of their types.
    ("integer", "ALTER v TYPE real", 2_500_000, 25),
    ("real", "ALTER v TYPE float8", 2.5e6, 2.5e7),
    ("bigint", "ALTER v TYPE float8", 10**15, 10**16),
    ("numeric", "ALTER v TYPE float8", decimal.Decimal("0.00001"), decimal.Decimal("0.0001")),
    ("integer[]", "ALTER v TYPE numeric[]", [1, None], [1, 2]),
    ("text", "ALTER v TYPE uuid USING v::uuid", UUID + "1", UUID + "2"),
    ("json", "ALTER v TYPE jsonb USING v::jsonb", '{"b":1,"a":2}', "{}"),
    ("date", "ALTER v TYPE timestamp", datetime.date(2020, 1, 1), datetime.date(2020, 1, 2)),
    ("text", "RENAME v TO w", "a", "b"),
    ("text", "DROP v", "a", "b"),
]


async def send(connection, table, is_block, value):
    if is_block:
        await connection.execute(f"BEGIN; SET tidemark.request_id = '{table} block'")
    naming = f", tidemark.request_id('{table}')" * (not is_block)
    try:
        return await connection.fetchval(f"INSERT INTO {table} (k, v) VALUES ($1, $2) RETURNING k{naming}", 7, value)
    except asyncpg.PostgresError as error:
        return error.sqlstate
    finally:
        await connection.execute("COMMIT")


async def main(site):
    admin, login, wrong = connect(site), parse_dsn(site["dsn"]), []
    login = {name: login[name] for name in ("host", "port", "user", "password")}
    connection = await asyncpg.connect(**login, database="tidemark", statement_cache_size=0, server_settings={"statement_timeout": "60s"})
    sql(admin, "SET statement_timeout = '60s'")
    for number, (of, change, value, other) in enumerate(CASES):
        sql(admin, f"CREATE TABLE t{number} (k integer, v {of})")
        if (first := [await send(connection, f"t{number}", is_block, value) for is_block in (False, True)]) != [7, 7]:
            not_staged(f"the first attempts got {first}")
        sql(admin, f"ALTER TABLE t{number} {change}")
        told = [await send(connection, f"t{number}", is_block, it) for it in (value, other) for is_block in (False, True)]
        if told + sql(admin, f"SELECT count(*) FROM t{number}") != [7, "55T05", "55T06", "55T06", (2,)]:
            wrong.append(f"{of}, {change}: {told}")
    await connection.close()
    return wrong


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    wrong = asyncio.run(main(sites["A"]))
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
