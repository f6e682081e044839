"""A burst of 300 small writes that each return 15 MB takes a node to twice its memory budget and on, if their clients are slow to read.
None is held back for its answer. The same answers from as many reads are refused with 53200 in time.

Class: promise
Promise: docs/sizing.md, writers have "a little over an eighth of the budget ... unsent answers".
docs/limits.md allows a write 64 MiB of answers.
Cause: only a run on the session's own node checks its pool for the answer (crates/session/src/transaction/local.rs). Nothing does
before a write commits, and `Replies::fill_gaps` (crates/session/src/replies.rs) must then take each by `force`.
Right outcome: the node stays within its budget, as in the control. It may refuse the excess with 53200 before it commits.
"""

import re
import time
from pathlib import Path

import psycopg2
import psycopg2.extras
from defaults import cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET, CLIENTS = 1280, 300


def peak_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def run(statement):
    with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET)) as (_, sites):
        admin, node = connect(sites["A"]), cap_memory(sites["A"]["nodes"][0])
        sql(admin, "CREATE TABLE desks (id int PRIMARY KEY, views int)")
        sql(admin, "CREATE USER desk PASSWORD 'a secret' IN ROLE tidemark_writer")
        sql(admin, f"INSERT INTO desks SELECT g, 0 FROM generate_series(1, {CLIENTS}) g")
        clients = []
        for _ in range(CLIENTS):
            psycopg2.extras.wait_select(
                client := psycopg2.connect(sites["A"]["dsn"], user="desk", password="a secret", async_=True)
            )
            clients.append(client.cursor())
        for desk, client in enumerate(clients, 1):
            client.execute(statement, (desk,))
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline and peak_mib(node) < 2 * BUDGET:
            time.sleep(0.05)
        peak = peak_mib(node)
        for client in clients:
            client.connection.close()
        return peak


control = run("SELECT repeat('x', 15000000) FROM desks WHERE id = %s")
seen = run("UPDATE desks SET views = views + 1 WHERE id = %s RETURNING repeat('x', 15000000)")
if control > BUDGET:
    not_staged(f"the control took {control} MiB")
verdict(seen > 1.25 * BUDGET, f"the writes took the node to {seen} MiB of {BUDGET}; the reads, to {control} MiB")
