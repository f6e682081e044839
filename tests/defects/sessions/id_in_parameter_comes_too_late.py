"""A request has its id in a parameter, and a migration breaks its statement. The repeat gets that error, which reads as "no effect".

Class: wrong
Promise: a repeat gets the first answer (P74), and other parameters get 55T06 (P75).
Right outcome: as with an id that is SET, wherever the client binds before it waits. A new id gets the statement's error.
"""

import struct
import time

from defaults import cluster, connect, not_staged, sql, verdict
from pipelines import message, query, request

UNNAME, SYNC, FLUSH = (query("RESET tidemark.request_id"), b"Z"), message(b"S"), message(b"H")
DESCRIBE, RUN = message(b"D", b"S\0"), message(b"D", b"P\0") + message(b"E", bytes(5)) + SYNC
# Each with the error of a new request.
MIGRATIONS = {"RENAME v TO w": "42703", "ALTER v TYPE integer USING 0": "22P02"}


def bind(*values):
    sent = b"".join(struct.pack("!i", len(it)) + it.encode() for it in values)
    return message(b"B", bytes(4) + struct.pack("!h", len(values)) + sent + bytes(2))


def ways(parse, bound):
    return {
        "at once": [(parse + bound + RUN, b"Z")],
        "described": [(parse + DESCRIBE + bound + RUN, b"Z")],
        "in two packets": [(parse + bound[:7], None), lambda: time.sleep(0.2), (bound[7:] + RUN, b"Z")],
    }


with cluster("[sites]\nA = 1\n") as (_, sites):
    site, wrong = sites["A"], []

    def expect(what, steps, right):
        if (got := request(site, "none", UNNAME, *steps)) != right:
            wrong.append(f"{change}, {what}: {got}")

    sql(admin := connect(site), "SET statement_timeout = '60s'")
    for number, (change, error) in enumerate(MIGRATIONS.items()):
        sql(admin, f"CREATE TABLE t{number} (v text)")
        parse = message(
            b"P", f"\0INSERT INTO t{number} (v) VALUES ($1) RETURNING tidemark.request_id($2), random()\0\0\0".encode()
        )
        if isinstance(first := request(site, "none", UNNAME, *ways(parse, bind("a", change))["at once"]), str):
            not_staged(f"the first attempt got {first}")
        sql(admin, f"ALTER TABLE t{number} {change}")
        for values, right in (("a", change), first), (("b", change), "55T06"), (("a", "new"), error):
            for way, steps in ways(parse, bind(*values)).items():
                expect(f"{values} {way}", steps, right)
        for end in [FLUSH, SYNC, DESCRIBE + FLUSH, DESCRIBE + SYNC] * (error == "42703"):
            expect("a client that waits before it binds", [(parse + end, b"Z")], error)
        if (count := sql(admin, f"SELECT count(*) FROM t{number}")) != [(1,)]:
            wrong.append(f"{change}: {count} rows")
verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
