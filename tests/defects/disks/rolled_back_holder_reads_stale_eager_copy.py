"""A holder is back on a disk from before an `apply` that gave it an eager copy. It reads that copy as empty, and books by it.

Class: wrong
Promise: a node that comes back with an old disk catches up before it answers.
Cause: the site takes the change's last step without its fill. No mark goes for an eager copy, so nothing stops a read.
Right outcome: each read is refused or right, also while the writer is down, and in the end one is right.
With `lazy` the copy was there, and the change makes it eager. `control` keeps A's newest disk.
"""

import shutil
import sys
import time

from _continuous import apply
from _takeover import fault, patiently
from defaults import cluster, failed, not_staged, verdict

SITES = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n"
CHAIN = '[copies.slots]\nA = ["B"]\nB = ["C"]\n'
CYCLE = CHAIN + 'C = ["A"]\n'
READ = "SET tidemark.max_lag = 0; SELECT n FROM slots WHERE port = 'C' ORDER BY n"
BOOK = "INSERT INTO notes SELECT 'A', count(*) FROM slots WHERE port = 'C' ON CONFLICT DO NOTHING"
TABLE = "CREATE TABLE {} (port text, n integer, PRIMARY KEY (port, n))"
RIGHT = [(2,), (3,)]


def ordered(order):
    return f"{SITES}[settings]\norder = {list(order)}\n"


def answers(site, seconds):
    """The different ones, until the right one has come."""
    seen, deadline = [], time.monotonic() + seconds
    while RIGHT not in seen and time.monotonic() < deadline:
        answer = patiently(site, READ, 0.1)
        seen += [answer] if isinstance(answer, list) and answer not in seen else []
        patiently(site, BOOK, 0.1)
    return seen


with cluster(ordered("CAB") + CYCLE if "lazy" in sys.argv else ordered("ABC") + CHAIN, "--memory", "256") as (folder, sites):
    a, c, disk = sites["A"], sites["C"], sites["A"]["nodes"][0]["data_dir"]
    patiently(c, f"{TABLE.format('slots')}; {TABLE.format('notes')}; INSERT INTO slots VALUES ('C', 1)", 90)
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "A")
    patiently(a, "SELECT 1", 90)
    patiently(c, "DELETE FROM slots WHERE port = 'C'; INSERT INTO slots VALUES ('C', 2), ('C', 3)", 90)
    if (done := apply(folder, ordered("ABC") + CYCLE)).returncode:
        failed(f"apply: {done.stderr[-300:]}")
    if patiently(a, READ, 90) != RIGHT:
        not_staged("A has not got the rows")
    fault(folder, "kill", "A,C")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    fault(folder, "start", "A")
    seen = answers(a, 6)
    fault(folder, "start", "C")
    seen += answers(a, 120)
    patiently(a, BOOK, 90)
    counts = patiently(a, "SELECT n FROM notes WHERE port = 'A'", 90)
is_right = seen and all(it == RIGHT for it in seen) and counts == [(2,)]
verdict(not is_right, f"exact reads at A get {seen}, and its writes have counted {counts} rows")
