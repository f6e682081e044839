"""One SELECT that reads no table, from a role with no privilege at all, takes a node far past its memory budget by turning an
array of rows into jsonb, and goes on after its timeout.

Class: crash. The rows have 1,600 NULLs each, under names of 63 bytes that JSON must escape. The array is within the limit of a
value.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more. docs/limits.md: "the memory of one read" is "256 MiB, or a
quarter of the node's budget", and "what a statement has really allocated" at most 64 MiB more, beyond which it gets `54000`.
Cause: `render` (crates/value/src/json/build.rs) writes every field's name for every row, and joins the whole array before
`check_size` sees it. The call's work is judged from the footprint of its argument, which has no names. The text of 500 MB is
then copied, and parsed for jsonb.
Right outcome: `54000` or `57014` within the budget.
The control has the same rows under short names.
"""

import os
import signal
import threading
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB = 1280


def peak_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def run(padding, seconds):
    """What it gave, and the node's peak within so many seconds."""
    fields = ", ".join(f'NULL::integer "{i}{padding}"' for i in range(1600))
    text = f"SELECT to_jsonb(array_fill(s, ARRAY[800])) IS NULL FROM (SELECT {fields}) s"
    answers, connection = ["no answer yet"], connect(sites["A"], user="nobody", password="a long secret")
    sql(connection, "SET statement_timeout = 1000")
    threading.Thread(target=lambda: answers.append(attempt(connection, text)), daemon=True).start()
    deadline = time.monotonic() + seconds
    while peak_mib() <= 1.25 * BUDGET_MIB and time.monotonic() < deadline:
        time.sleep(0.01)
    return answers[-1], peak_mib()


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node = cap_memory(sites["A"]["nodes"][0])
    sql(connect(sites["A"]), "CREATE USER nobody PASSWORD 'a long secret'")
    control = run("", 5)
    if not (control[1] < BUDGET_MIB / 2):
        not_staged(f"with short names: {control}")
    answer, peak = run("\x01" * 59, 25)
    os.kill(node["pid"], signal.SIGKILL)
    verdict(
        peak > 1.1 * BUDGET_MIB,
        f"the query gave {answer}, and the node took {peak} MiB on a budget of {BUDGET_MIB}; the control gave {control[0]} and took {control[1]}",
    )
