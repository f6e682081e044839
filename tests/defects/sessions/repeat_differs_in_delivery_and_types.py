"""A block begins with `SELECT 1`. Its repeat is delivered in another way, and a migration has changed the type of its parameter.

Promise: a repeated block gets 55T05 (P74), and only other parameters get 55T06 (P75).
"""

import struct

from defaults import cluster, connect, not_staged, sql, verdict
from pipelines import message, query, request, statement


def send(table, is_apart, value):
    parse = message(b"P", f"\0INSERT INTO {table} VALUES ($1)\0\0\0".encode())
    insert = parse + message(b"B", struct.pack("!2xhhhi", 1, 1, 1, len(value)) + value + bytes(2)) + message(b"E", bytes(5))
    block = statement("BEGIN") + statement("SELECT 1") + insert + statement("COMMIT") + message(b"S")
    named = [(query("RESET tidemark.request_id"), b"Z"), (statement(f"SET tidemark.request_id = '{table}'") + block, b"Z")]
    return request(sites["A"], table, *([(block, b"Z")] if is_apart else named))


with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(admin := connect(sites["A"]), "SET statement_timeout = '60s'")
    got = []
    for table, is_apart in ("together", False), ("apart", True):
        sql(admin, f"CREATE TABLE {table} (v integer)")
        if isinstance(first := send(table, is_apart, struct.pack("!i", 5)), str):
            not_staged(f"the first attempt got {first}")
        sql(admin, f"ALTER TABLE {table} ALTER v TYPE float8")
        got += [send(table, not is_apart, struct.pack("!d", value)) for value in (5, 6)]
verdict(got != ["55T05", "55T06"] * 2, f"each repeat, and then another request, got {got}")
