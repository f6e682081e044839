"""One DO block, from a role with no privilege at all, takes a node to any multiple of its memory budget, and goes on after its
timeout has been answered.

Class: crash. It gives each field of a row variable the same large value, and prints the row. Here the row has 2.4 GB, and the
node is stopped at 1.5 times its budget of 1,280 MiB. A row may have 1,600 fields, which makes 48 GB.
Promise: docs/sizing.md: the budget is kept at 1,280 MiB or more, but for the listed exceptions. docs/limits.md: "one value"
may have 32 MiB, and "the memory of one read" is "256 MiB, or a quarter of the node's budget", beyond which it gets `54000`.
Cause: `Record::set_field` (crates/value/src/record.rs) checks only the depth, where `Record::build` also checks the size. So a
variable holds a row of any size, and `error_text` (crates/sql/src/run/routine.rs) prints it whole, outside the statement's
meter, before it is cut to 8 KiB.
Right outcome: `54000` or `57014`, or the notice, within the budget.
The control makes the same row with ROW(...), and is refused at once.
"""

import os
import signal
import threading
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB, FIELDS = 1280, range(80)
BLOCK = """DO $$ DECLARE r record; large text := repeat('x', 30000000); BEGIN
  EXECUTE 'SELECT {}' INTO r; %s RAISE NOTICE '%%', r;
END $$""".format(", ".join(f"NULL::text f{i}" for i in FIELDS))


def peak_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def run(steps, seconds):
    """What it gave, and the node's peak within so many seconds."""
    answers, connection = ["no answer yet"], connect(sites["A"], user="nobody", password="a long secret")
    sql(connection, "SET statement_timeout = 1000")
    threading.Thread(target=lambda: answers.append(attempt(connection, BLOCK % steps)), daemon=True).start()
    deadline = time.monotonic() + seconds
    while peak_mib() <= 1.5 * BUDGET_MIB and time.monotonic() < deadline:
        time.sleep(0.01)
    return answers[-1], peak_mib()


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node = cap_memory(sites["A"]["nodes"][0])
    sql(connect(sites["A"]), "CREATE USER nobody PASSWORD 'a long secret'")
    control = run("r := ROW({});".format(", ".join("large" for _ in FIELDS)), 2)
    if not (control[1] < BUDGET_MIB / 2):
        not_staged(f"with ROW(...): {control}")
    answer, peak = run(" ".join(f"r.f{i} := large;" for i in FIELDS), 25)
    os.kill(node["pid"], signal.SIGKILL)
    verdict(
        peak > 1.1 * BUDGET_MIB,
        f"the block gave {answer}, and the node took {peak} MiB on a budget of {BUDGET_MIB}; the control gave {control[0]} and took {control[1]}",
    )
