"""DO blocks that have an EXECUTE and one long statement, from a role with no privilege, still take a node past its memory budget.
The memory stays taken when that role has gone.

Class: crash. A thousand blocks pass the budget of 1,280 MiB. This sends fewer, and looks at the growth.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more, but for the listed exceptions.
Cause: such a block's cached plan keeps its syntax tree. crates/sql/src/compile/step/mod.rs weighed that by its steps,
however many expressions the step has, so the cache of 32 MiB holds gibibytes.
Right outcome: the node keeps little more than it does in the control.
The control sends the same blocks with PERFORM in the place of EXECUTE.
"""

import os
import signal
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB, BLOCKS = 1280, 200
# Well above what the caches may hold.
GROWTH_MIB = 150
STEP = f"IF false THEN PERFORM FROM (VALUES {', '.join(['(1,1)'] * 8000)}) v; END IF"


def rss_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmRSS:")[1].split()[0]) >> 10


def run(first_step):
    """The blocks' answers, how many were sent, and what the node has once their connection is closed."""
    answers, connection, deadline = [], connect(sites["A"], user="nobody", password="a long secret"), time.monotonic() + 70
    while len(answers) < BLOCKS and rss_mib() <= 1.5 * BUDGET_MIB and time.monotonic() < deadline:
        answers.append(attempt(connection, f"DO $$ BEGIN {first_step % len(answers)}; {STEP}; END $$"))
    connection.close()
    time.sleep(5)
    return set(answers), len(answers), rss_mib()


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node = cap_memory(sites["A"]["nodes"][0])
    sql(connect(sites["A"]), "CREATE USER nobody PASSWORD 'a long secret'")
    control = run("PERFORM %d")
    if not control[2] < BUDGET_MIB / 2:
        not_staged(f"without EXECUTE: {control}")
    answers, sent, kept = run("EXECUTE 'SELECT %d'")
    os.kill(node["pid"], signal.SIGKILL)
    verdict(
        kept > control[2] + GROWTH_MIB,
        f"{sent} blocks gave {answers}, and the idle node keeps {kept} MiB on a budget of {BUDGET_MIB}; the control gave {control}",
    )
