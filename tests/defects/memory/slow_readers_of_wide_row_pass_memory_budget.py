"""Fifty clients of one reading role that are slow to take a row of 30 MB take a node to twice its memory budget and on, about 90 MB each.
None is refused. As many slow readers of 120 rows of 100 KB get 53200, and the node stays small.

Class: promise
Promise: docs/sizing.md, readers have "a little over an eighth of the budget ... for large messages, prepared statements and unsent answers".
docs/limits.md allows a value of 32 MiB.
Cause: an answer of over 16 MiB is spooled, and so passes `check_available` (crates/session/src/transaction/local.rs) as if it were empty.
`Replies::write_in_parts` (crates/session/src/replies.rs) then holds the decoded row and its message while it waits for the socket, with
no reservation that can fail. `Spool::flush` (crates/sql/src/spool.rs) keeps a third copy, as the capacity of `unwritten`.
Only the 64 spill files bound that, at about 5 GB.
Right outcome: the node stays within its budget, as in the control. It may refuse the excess with 53200.
"""

import re
import time
from pathlib import Path

import psycopg2
import psycopg2.extras
from defaults import cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET = 1280


def peak_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def run(rows, size):
    with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET)) as (_, sites):
        admin, node, readers = connect(sites["A"]), cap_memory(sites["A"]["nodes"][0]), []
        sql(
            admin,
            "CREATE TABLE scans (id int PRIMARY KEY, body text); CREATE USER viewer PASSWORD 'a secret' IN ROLE tidemark_reader",
        )
        sql(admin, f"INSERT INTO scans SELECT g, repeat('x', {size}) FROM generate_series(1, {rows}) g")
        while len(readers) < 50 and peak_mib(node) < 2 * BUDGET:
            reader = psycopg2.connect(sites["A"]["dsn"], user="viewer", password="a secret", async_=True)
            psycopg2.extras.wait_select(reader)
            readers.append(reader.cursor())
            readers[-1].execute("SELECT * FROM scans")
            time.sleep(0.2)
        time.sleep(1)
        return len(readers), peak_mib(node)


control, seen = run(120, 100_000), run(1, 30_000_000)
if control[1] > BUDGET:
    not_staged(f"the control took {control[1]} MiB")
verdict(
    seen[1] > 1.25 * BUDGET,
    f"{seen[0]} readers of one wide row: {seen[1]} MiB of {BUDGET}; {control[0]} of many rows: {control[1]} MiB",
)
