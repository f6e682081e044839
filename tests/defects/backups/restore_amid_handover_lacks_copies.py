"""A restore to between a port's handover and its removal has that port in service, but lacks the copies that the handover had dropped.

Class: availability
Promise: docs/continuous-backups.md: a restore has "the sites, groups and copies of that moment".
Cause: the saved cluster file lists an idle site like any other.
Right outcome: the port is retired, or else its heir still has its copy.
"""

import pathlib
import time
import tomllib

from _continuous import becomes, check, store
from _limits import must
from defaults import cluster, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 60, C = 60 }\nB.C = 60\n[copies.t]\nC = ["A"]\n[backup]\nto = "%s"\n'
lacking = []

with store() as (path, url), cluster(CLUSTER % url) as (folder, _):
    must(folder, "retire", "C", "--heir", "A", "--yes")
    end = int(time.time() * 1e6)
    becomes(lambda: check(url).stdout.partition(" as of ")[2] > f"{end:016x}", 60)
    for tick in range(end - 3_000_000, end, 100_000):
        file = pathlib.Path(f"{path}/../{tick}.toml")
        if not tidemark(folder, "restore", url, "--until", f"{tick:016x}-0000-00000000", "--write-cluster", file).returncode:
            saved = tomllib.loads(file.read_text())
            if "C" in saved["sites"] and "A" not in saved.get("copies", {}).get("t", {}).get("C", []):
                lacking.append(tick - end)
verdict(lacking, f"microseconds from the command's end at which C is a site with no copy at A: {lacking}")
