"""In a cluster of format 10, `backup --without B` has B's write from a copy, but not its request id. After a restore the repeat runs again.

Class: wrong
Promise: P73, a transaction with a request id takes effect at most once.
Cause: in that format an id never leaves its site. Receipts need format 11.
Right outcome: the repeat does not add its weight again.
"""

import os
import pathlib
import tarfile
import tempfile

from _continuous import sites_of
from _limits import becomes, must, patiently
from defaults import cluster, not_staged, tidemark, verdict

STORED = pathlib.Path(__file__).resolve().parents[2] / "stored"
ROW = "port = 'B' AND id = -1"
ADD = f"SET tidemark.request_id = 'weigh'; UPDATE cargo SET weight = weight + 1 WHERE {ROW}"
WEIGHT = f"SELECT weight FROM cargo WHERE {ROW}"

with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED / "d253b174.tar.xz") as archive:
    archive.extractall(tmp, [it for it in archive if it.name.startswith("continuous")])
    old, saved = f"{tmp}/old", f"{tmp}/continuous"
    must(old, "restore", f"file://{saved}/saved", "--key-file", f"{saved}/backup.key", "--no-start")
    must(old, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid()))
    try:
        sites = sites_of(old)
        patiently(sites["B"], "INSERT INTO cargo (port, id, weight) VALUES ('B', -1, 0)", 60), patiently(sites["B"], ADD, 60)
        becomes(lambda: patiently(sites["C"], WEIGHT) == [(1,)], 60) or not_staged("C has no copy")
        must(old, "fault", "kill", "B"), must(old, "backup", f"{tmp}/rescue", "--without", "B")
    finally:
        tidemark(old, "down")
    with cluster((STORED / "cluster.toml").read_text()) as (folder, sites):
        tidemark(folder, "restore", f"{tmp}/rescue"), must(folder, "restore", "--accept")
        patiently(sites["B"], WEIGHT, 60) == [(1,)] or not_staged("the row is not back")
        repeat, weight = patiently(sites["B"], ADD, 60), patiently(sites["B"], WEIGHT, 60)
verdict(weight != [(1,)], f"the repeat gets {repeat}, and the weight is {weight}")
