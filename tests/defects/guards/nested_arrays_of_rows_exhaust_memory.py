"""A one-line SELECT that returns rows nested in arrays takes a node to any multiple of its memory budget, and no timeout stops
it.

Class: crash. It reads no table. Here it is sized to take over 2 GiB, and the node is stopped at 1.5 times its budget of 1,280
MiB. With 200,000 quotes the same node reached 27 GiB, and had not answered after three minutes under a `statement_timeout` of
5 s.
Promise: docs/sizing.md, the budget is kept at 1,280 MiB or more, but for the listed exceptions. docs/limits.md, "the memory of
one read": "256 MiB, or a quarter of the node's budget", beyond which it gets `54000`.
Cause: `Record::build` (crates/value/src/record.rs) bounds a row's text by doubling its size once for each level of rows. An
array between two levels doubles the quotes again, but `depth` does not count it, so the text is 65,536 times the value and not
128. The answer is printed outside the statement's meter, and `record_text::write` and `array_text::write` build each level
whole.
Right outcome: `54000` or `57014`, or the answer within the budget. PostgreSQL 15 stops any such text at 1 GB with `54000`.
"""

import os
import signal
import threading
import time

from defaults import attempt, cap_memory, cluster, connect, not_staged, sql, verdict

BUDGET_MIB = 1280


def nested(level):
    value = "repeat('\"', 8000)"
    for _ in range(8):
        value = level % value
    return f"SELECT {value}"


def peak_mib():
    return int(open(f"/proc/{node['pid']}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def run(text):
    """What it gave, and the node's peak."""
    answers, connection = [], connect(sites["A"])
    sql(connection, "SET statement_timeout = 1000")
    thread = threading.Thread(target=lambda: answers.append(attempt(connection, text)), daemon=True)
    thread.start()
    deadline = time.monotonic() + 40
    while thread.is_alive() and peak_mib() <= 1.5 * BUDGET_MIB and time.monotonic() < deadline:
        time.sleep(0.02)
    peak = peak_mib()
    if thread.is_alive():
        os.kill(node["pid"], signal.SIGKILL)
        return "no answer yet", peak
    return answers[0] if isinstance(answers[0], str) else "a row", peak


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (folder, sites):
    node = cap_memory(sites["A"]["nodes"][0])
    control = run(nested("ROW(%s)"))
    if not (control[1] < BUDGET_MIB / 2):
        not_staged(f"without the arrays: {control}")
    answer, peak = run(nested("ARRAY[ROW(%s)]"))
    verdict(
        peak > 1.1 * BUDGET_MIB,
        f"the query gave {answer}, and the node took {peak} MiB on a budget of {BUDGET_MIB}; the control took {control[1]}",
    )
