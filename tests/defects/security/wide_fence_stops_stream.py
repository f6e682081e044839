#!/usr/bin/python3
"""A transaction that writes long keys to thousands of tables and indexes stops its site's stream for good.

Its fence names its first and last key in each of them, so it is twice the size of its writes: more than a holder takes in one frame.
With a change of the schema, so is the notice of its prepared rows, which lazy holders get too.
"""
from common import *

TABLES = [f"t{n}" for n in range(70)]
COPIES = "".join(f"[copies.{table}]\nA = ['B']\nB = ['A']\n" for table in TABLES)
INDEXES = lambda table: "".join(f"; CREATE INDEX {table}_{n} ON {table} (k)" for n in range(63))
PASSING = ("40001", "40003", "53T01", "55T01", "55T02", "57014")


def run(site, text, seconds=60):
    """Once, through what a busy machine may refuse."""
    deadline, text = time.monotonic() + seconds, f"SET statement_timeout = '30s'; SET tidemark.request_id = '{time.time_ns()}'; {text}"
    while (answer := attempt(connect(sites[site]), text)) in PASSING and time.monotonic() < deadline:
        time.sleep(0.1)
    return answer


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 4 }\n" + COPIES) as (folder, sites):
    made = run("A", ";".join(f"CREATE TABLE {it} (o text, n int, k text, PRIMARY KEY (o, n)){INDEXES(it)}" for it in TABLES))
    if made != -1:
        not_staged(f"the tables got {made}")
    for writer, holder, ddl in ("A", "B", ""), ("B", "A", "CREATE TABLE other (o text PRIMARY KEY) WITH (tidemark.owner_column = o);"):
        wide = run(writer, ddl + ";".join(f"INSERT INTO {it} VALUES ('{writer}', 1, repeat('x', 8000))" for it in TABLES))
        small = run(writer, f"INSERT INTO t0 VALUES ('{writer}', 2, '')")
        seen = run(holder, f"SET tidemark.max_lag = 0; SELECT count(*) FROM t0 WHERE o = '{writer}'")
        if (wide, small, seen) != (1, 1, [(2,)]):
            verdict(True, f"at {writer} the wide write got {wide} and the next one {small}; {holder} then read {seen}")
verdict(False, "both wide writes and those after them reached their holders")
