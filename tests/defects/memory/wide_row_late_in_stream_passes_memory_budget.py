"""Readers that stall at a row of 30 MB, which their cursors come to only after many narrow ones, take a node past its budget.

Class: promise
Promise: docs/sizing.md, readers have "a little over an eighth of the budget ... for large messages, prepared statements and unsent answers".
Cause: `Stream::more` (crates/session/src/stream.rs) kept whatever the next block had.
Right outcome: the node stays within its budget. It may refuse the excess with 53200, and serves the row once the others have gone.
"""

import re
import time
from pathlib import Path

import psycopg2
import psycopg2.extras
from defaults import attempt, cap_memory, cluster, connect, failed, sql, verdict

BUDGET, NARROW, WIDE = 1280, 20_000, 30_000_000
DECLARE = "BEGIN; DECLARE scans NO SCROLL CURSOR FOR SELECT * FROM scans"


def peak_mib():
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def run(cursor, *statements):
    for statement in statements:
        cursor.execute(statement)
        psycopg2.extras.wait_select(cursor.connection)


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET)) as (_, sites):
    admin, node, readers = connect(sites["A"]), cap_memory(sites["A"]["nodes"][0]), []
    sql(admin, "CREATE TABLE scans (id int PRIMARY KEY, body text); CREATE USER viewer PASSWORD 'x' IN ROLE tidemark_reader")
    sql(admin, f"INSERT INTO scans SELECT g, repeat('x', 200) FROM generate_series(1, {NARROW}) g")
    sql(admin, f"INSERT INTO scans VALUES ({NARROW + 1}, repeat('x', {WIDE}))")
    for _ in range(50):
        reader = psycopg2.connect(sites["A"]["dsn"], user="viewer", password="x", async_=True)
        psycopg2.extras.wait_select(reader)
        readers.append(reader.cursor())
        run(readers[-1], DECLARE, f"MOVE {NARROW - 2000} FROM scans")
    for cursor in readers:
        if peak_mib() < 2 * BUDGET:
            cursor.execute("MOVE 2000 FROM scans; FETCH 1 FROM scans")
    time.sleep(8)
    peak = peak_mib()
    for cursor in readers:
        cursor.connection.close()
    last, deadline = connect(sites["A"], user="viewer", password="x"), time.monotonic() + 30
    while isinstance(row := attempt(last, f"SELECT body FROM scans WHERE id > {NARROW}"), str) and time.monotonic() < deadline:
        time.sleep(0.5)
    row == [("x" * WIDE,)] or failed(f"afterwards the row gave {row!s:.40}")
verdict(peak > BUDGET, f"{peak} MiB of {BUDGET}")
