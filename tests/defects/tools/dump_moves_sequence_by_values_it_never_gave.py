"""`pg_dump` moves a sequence far ahead by values that it never gave, so INSERTs fail in PostgreSQL, or invoice 1 is followed by 1500000001.

Class: wrong
Promise: docs/moving.md, "Moving out": the dump is the same database in PostgreSQL.
Cause: `dumped_counter` (crates/sql/src/run/dumped_counter.rs:15) takes any value outside this site's blocks for another site's draw: in a column
whose default merely contains nextval (:22), in any integer key if no column uses the sequence (:31), and in tables that only this site writes.
Right outcome: setval stays at 1. (A home table's rows, or this site's own, were not drawn by a default at another site.) The control has no such value.
"""

import re
import subprocess

from defaults import cluster, connect, not_staged, sql, verdict

CASES = {
    "a default with an offset": "CREATE TABLE t (id int PRIMARY KEY DEFAULT 2027000000 + nextval('s')); INSERT INTO t DEFAULT VALUES",
    "an unrelated key": "SELECT nextval('s'); CREATE TABLE t (phone bigint PRIMARY KEY); INSERT INTO t VALUES (1500000000)",
    "a sentinel row": "CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s')); INSERT INTO t VALUES (DEFAULT), (2147483647)",
}


def dumped(statements):
    with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (_, sites):
        for statement in ["CREATE SEQUENCE s AS integer", *statements.split(";")]:
            sql(connect(sites["A"]), statement)
        text = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True, check=True).stdout
        return int(re.search(r"setval\('public.s', (\d+)", text)[1])


if dumped("CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s')); INSERT INTO t DEFAULT VALUES") != 1:
    not_staged("the control was moved")
seen = {name: dumped(statements) for name, statements in CASES.items()}
verdict(set(seen.values()) != {1}, f"a sequence that has given only 1 is dumped at {seen}")
