"""A port that returns with a backlog over a thin line is sent it again and again, and does not catch up.

Class: outage
Promise: docs/failures.md: "No other fault between sites causes an election."
Cause: pings queued behind up to 8 MiB of stream, so the port seemed quiet. Each new detour then sent all of that again.
Right outcome: the port catches up, it is sent little more than its backlog, and no site changes its leader.
"""

import os
import time

from common import attempt, cluster, connect, not_staged, sql, status, tidemark, verdict

CLUSTER = '[sites]\nA = 3\nB = 1\nC = 1\n[links]\nA = { B = 80, C = 80 }\nB = { C = 80 }\n[copies.berths]\n"*" = ["*"]\n[settings]\norder = ["A", "B", "C"]\n'
ROWS = 2000


def received(folder):
    return sum(peer["bytes_received"] for node in status(folder, "B")["nodes"] for peer in node["peers"])


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE TABLE berths (port text, v integer, note text, PRIMARY KEY (port, v))")
    time.sleep(1)
    tidemark(folder, "fault", "partition", "B", "rest").check_returncode()
    time.sleep(2)
    for first in range(0, ROWS, 50):
        sql(a, "INSERT INTO berths VALUES " + ",".join(f"('A', {first + n}, '{os.urandom(500).hex()}')" for n in range(50)))
    before, began = received(folder), time.monotonic()
    for words in [("thin", "B", "2000"), ("heal",)]:
        tidemark(folder, "fault", *words).check_returncode()
    while (
        not (has_all := attempt(b, "SELECT count(*) FROM berths WHERE port = 'A'") == [(ROWS,)]) and time.monotonic() - began < 60
    ):
        time.sleep(0.2)
    took = time.monotonic() - began
    # Any repeats are still on their way.
    time.sleep(5)
    share = (received(folder) - before) / (ROWS * 1000)
if took < 7:
    not_staged(f"8 s of backlog came in {took:.1f} s")
verdict(
    not has_all or share > 1.6,
    f"B {'had' if has_all else 'lacked'} 8 s of backlog after {took:.1f} s, and got {share:.2f} times its bytes",
)
