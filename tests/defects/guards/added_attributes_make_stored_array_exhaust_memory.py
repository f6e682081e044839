"""After attributes are added to a composite type, one plain SELECT of a stored array of it takes a node far past its memory
budget, and goes on after its timeout.

Class: crash. The array has 300,000 elements of one field, and the type gets 250 more. With only 20 more it is already five
times the largest value. The node is stopped at 1.5 times its budget of 1,280 MiB.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more. docs/limits.md: "one value" may have 32 MiB, and "the memory
of one read" is "256 MiB, or a quarter of the node's budget".
Cause: `Type::revive` (crates/value/src/user_type.rs) fills each element up with NULLs, and checks the size of each row but not
that of the array. It runs as the row is decoded, outside the meter.
Right outcome: the ALTER TYPE or the SELECT is refused, or the answer comes within the budget.
The control is the same SELECT before the ALTER TYPE.
"""

import os
import signal
import threading
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB = 1280


def peak_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def read(seconds):
    """What it gave, and the node's peak within so many seconds."""
    answers, connection = ["no answer yet"], connect(sites["A"], user="auditor", password="a long secret")
    sql(connection, "SET statement_timeout = 1000")
    threading.Thread(
        target=lambda: answers.append(attempt(connection, "SELECT cardinality(spots) FROM plans")), daemon=True
    ).start()
    deadline = time.monotonic() + seconds
    while peak_mib() <= 1.5 * BUDGET_MIB and time.monotonic() < deadline:
        time.sleep(0.01)
    return answers[-1], peak_mib()


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node, admin = cap_memory(sites["A"]["nodes"][0]), connect(sites["A"])
    sql(admin, "CREATE USER auditor PASSWORD 'a long secret' IN ROLE tidemark_reader")
    sql(admin, "CREATE TYPE spot AS (bay integer); CREATE TABLE plans (id integer PRIMARY KEY, spots spot[])")
    sql(admin, "INSERT INTO plans VALUES (1, array_fill(ROW(1)::spot, ARRAY[300000]))")
    control = read(2)
    if not (control[1] < BUDGET_MIB / 2):
        not_staged(f"before the change: {control}")
    altered = attempt(admin, "ALTER TYPE spot " + ", ".join(f"ADD ATTRIBUTE tier{i} integer" for i in range(250)))
    answer, peak = read(25)
    os.kill(node["pid"], signal.SIGKILL)
    verdict(
        peak > 1.1 * BUDGET_MIB,
        f"ALTER TYPE gave {altered} and the query {answer}, and the node took {peak} MiB on a budget of {BUDGET_MIB}; the control took {control[1]}",
    )
