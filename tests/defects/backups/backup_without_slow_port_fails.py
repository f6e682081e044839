"""A port's link is so congested that its writes come 8 s late. `backup --without` that port makes no backup.

Class: availability
Promise: docs/backups.md: "A backup needs every site, unless you name those that are away".
Cause: crates/tidemark/src/commands/backup/take.rs started again whenever a copy moved, and never did without it.
Right outcome: a backup with all of the other port's rows.
"""

import pathlib
import tempfile
import threading
import time

from _limits import must, patiently, said
from defaults import attempt, cluster, connect, tidemark, verdict

ROWS = 100_000


def write():
    b = connect(sites["B"])
    while not b.closed:
        attempt(b, "UPDATE rates SET n = n + 1"), time.sleep(0.005)


with tempfile.TemporaryDirectory() as tmp, cluster("[sites]\nA = 1\nB = 1\n[links]\nA.B = 20\n") as (folder, sites):
    patiently(sites["B"], "CREATE TABLE rates (id int PRIMARY KEY, n int); INSERT INTO rates VALUES (1, 0)", 60)
    patiently(sites["A"], "CREATE TABLE big (port text, n int, PRIMARY KEY (port, n))", 60)
    for first in range(0, ROWS, 20_000):
        patiently(sites["A"], f"INSERT INTO big SELECT 'A', generate_series({first}, {first} + 19999)", 60)
    threading.Thread(target=write, daemon=True).start()
    # The first of the delayed writes come after 8 s.
    must(folder, "fault", "slow", "B", "8000"), time.sleep(11)
    done = tidemark(folder, "backup", f"{tmp}/saved", "--without", "B")
    saved = done.returncode == 0 and pathlib.Path(tmp, "saved/table-1.txt").read_text().count("\n")
verdict(saved != ROWS, said(done)[-300:])
