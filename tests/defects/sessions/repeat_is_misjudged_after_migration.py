#!/usr/bin/python3
"""After a migration, a repeat can be told that it is another request, and another request that it has committed.

asyncpg encodes a value by the type that the server infers, so after a change of type the same call sends other bytes, and gets 55T06.
A statement that now fails at Parse, or at the start of COPY, has not shown its values, and `RequestId::look_up` goes by its text alone.
Promises: a repeat gets the first answer (P74), and other parameters or COPY data under a used id get 55T06 (P75).
Another request may also get the statement's own error, since that says "no effect" too.
"""
import asyncio, contextlib, importlib.util, io
import psycopg2
from psycopg2.extensions import parse_dsn
from common import ONE_SITE, cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("asyncpg"):
    not_staged("it needs python3-asyncpg")
import asyncpg


def insert(connection, table, value):
    return connection.execute(f"INSERT INTO {table} (n) VALUES ($1) RETURNING tidemark.request_id('{table}')", value)


def copy(connection, table, value):
    """asyncpg has no call for a COPY with other statements in its string."""
    with contextlib.closing(connect(sites["A"])) as client, client.cursor() as cursor:
        cursor.copy_expert(f"SET tidemark.request_id = '{table}'; COPY {table} (n) FROM STDIN", io.BytesIO(b"%d\n" % value))
        return asyncio.sleep(0, f"COPY {cursor.rowcount}")


# The first attempt sends 5.
CASES = [
    ("a repeat after a change of type", insert, "ALTER n TYPE numeric", 5, ["INSERT 0 1"]),
    ("other parameters after a rename", insert, "RENAME n TO m", 6, ["55T06", "42703"]),
    ("other COPY data after a rename", copy, "RENAME n TO m", 6, ["55T06", "42703"]),
    ("a repeat after a rename", insert, "RENAME n TO m", 5, ["INSERT 0 1"]),
]


async def send(login, request, table, value):
    connection = await asyncpg.connect(host=login["host"], port=login["port"], user=login["user"], password=login["password"], database="tidemark")
    try:
        return await request(connection, table, value)
    except asyncpg.PostgresError as error:
        return error.sqlstate
    except psycopg2.Error as error:
        return error.pgcode
    finally:
        await connection.close()


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    admin, login, wrong = connect(sites["A"]), parse_dsn(sites["A"]["dsn"]), []
    for number, (name, request, change, value, due) in enumerate(CASES):
        sql(admin, f"CREATE TABLE t{number} (n integer)")
        first, control = (asyncio.run(send(login, request, f"t{number}", 5)) for _ in range(2))
        if first != control or not first.endswith(" 1"):
            not_staged(f"before the migration the request got {first}, and its repeat {control}")
        sql(admin, f"ALTER TABLE t{number} {change}")
        if (told := asyncio.run(send(login, request, f"t{number}", value))) not in due:
            wrong.append(f"{name}: {told}")
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
