"""One DO block of 1 MB, from any role that may write, takes a node to several times its memory budget within two seconds, if it
has EXECUTE and nests its BEGINs.

Class: crash. The node is stopped at 1.5 times its budget of 1,280 MiB. Deeper or longer blocks take more.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more. docs/limits.md: "what a statement has really allocated, with
its stack" is at most "64 MiB more than the limit for a read or a write", beyond which it gets `54000`.
Cause: `Body::late_steps` (crates/sql/src/compile/step/late.rs) clones each step with all that is inside it, again at each
level of nesting, and counts only 8 nodes for the step. So nothing is reserved, and too little time is spent for the
statement's allocations to be looked at.
Right outcome: `54000`, `54001` or `57014`, or success, within the budget.
The control is the same block with PERFORM in the place of EXECUTE.
"""

import os
import signal
import threading
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB, LEVELS = 1280, 60


def peak_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def run(first_step):
    """What it gave, and the node's peak."""
    text = f"DO $$ BEGIN {first_step}; {'BEGIN ' * LEVELS}{'NULL;' * 200_000}{' END;' * LEVELS} END $$"
    answers, connection = ["no answer yet"], connect(sites["A"], user="desk", password="a long secret")
    thread = threading.Thread(target=lambda: answers.append(attempt(connection, text)), daemon=True)
    thread.start()
    deadline = time.monotonic() + 120
    while thread.is_alive() and peak_mib() <= 1.5 * BUDGET_MIB and time.monotonic() < deadline:
        time.sleep(0.01)
    return answers[-1], peak_mib()


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node = cap_memory(sites["A"]["nodes"][0])
    sql(connect(sites["A"]), "CREATE USER desk PASSWORD 'a long secret' IN ROLE tidemark_writer")
    control = run("PERFORM 1")
    if not (control[1] < BUDGET_MIB / 2):
        not_staged(f"without EXECUTE: {control}")
    answer, peak = run("EXECUTE 'SELECT 1'")
    os.kill(node["pid"], signal.SIGKILL)
    verdict(
        peak > 1.1 * BUDGET_MIB,
        f"the block gave {answer}, and the node took {peak} MiB on a budget of {BUDGET_MIB}; the control gave {control[0]} and took {control[1]}",
    )
