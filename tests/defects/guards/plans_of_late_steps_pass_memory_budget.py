"""A few dozen DO blocks that have EXECUTE, from a role with no privilege at all, take a node to any multiple of its memory
budget. The memory stays taken when that role has gone.

Class: crash. Each block has 3 KB, succeeds, and leaves 50 MB behind. They are sent until the node has 1.5 times its budget of
1,280 MiB.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more, but for the listed exceptions.
Cause: each step of such a body is compiled when it is reached, and `late_step` (crates/sql/src/run/dynamic.rs) keeps its plan
in `Late::compiled`. That is inside the block's own plan, which the engine's cache (`Size`, engine.rs) has weighed without it.
So the cache of 32 MiB holds thousands of plans of any size.
Right outcome: the node stays within its budget.
The control sends as many of the same blocks with PERFORM in the place of EXECUTE.
"""

import os
import signal
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB, BLOCKS = 1280, 60
STEPS = "PERFORM random() > 2 AND random()::text = repeat('x', 500000); " * 100


def rss_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmRSS:")[1].split()[0]) >> 10


def run(first_step):
    """The blocks' answers, and what the node has once their connection is closed."""
    answers, connection, deadline = set(), connect(sites["A"], user="nobody", password="a long secret"), time.monotonic() + 120
    for number in range(BLOCKS):
        if rss_mib() <= 1.5 * BUDGET_MIB and time.monotonic() < deadline:
            answers.add(attempt(connection, f"DO $$ BEGIN {first_step % number}; {STEPS} END $$"))
    connection.close()
    time.sleep(3)
    return answers, rss_mib()


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node = cap_memory(sites["A"]["nodes"][0])
    sql(connect(sites["A"]), "CREATE USER nobody PASSWORD 'a long secret'")
    control = run("PERFORM %d")
    if not (control[1] < BUDGET_MIB / 2):
        not_staged(f"without EXECUTE: {control}")
    answers, kept = run("EXECUTE 'SELECT %d'")
    os.kill(node["pid"], signal.SIGKILL)
    verdict(
        kept > 1.1 * BUDGET_MIB,
        f"the blocks gave {answers}, and the idle node keeps {kept} MiB on a budget of {BUDGET_MIB}; after the control it kept {control[1]}",
    )
