"""A holder is back on a disk from before a change of placement. It takes the steps again without their rows, and answers wrongly.

Class: wrong
Promise: P27, that a copy has a prefix of its owner's updates. CHANGELOG: lost updates of copies are sent again.
Cause: nothing repeats a fill, and a reseed from the start scans only the versions that its writer committed (`Pass::new`).
Right outcome: A's exact read gives all the rows.
With `fill` the change adds A's copy. Otherwise C hands its rows over to B, which writes none if `quiet`. `control` keeps A's newest disk.
"""

import shutil
import sys
import time
from pathlib import Path

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

SITES = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n"
COPY = '[copies.slots]\nC = ["A"]\n'
READ = "SET tidemark.max_lag = 0; SELECT n FROM slots WHERE port = 'C' ORDER BY n"
is_fill, is_quiet = "fill" in sys.argv, "quiet" in sys.argv

with cluster(SITES + ("" if is_fill else COPY), "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    patiently(
        sites["C"], "CREATE TABLE slots (port text, n integer, PRIMARY KEY (port, n)); INSERT INTO slots VALUES ('C', 1)", 90
    )
    time.sleep(2)
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "A")
    patiently(sites["A"], "SELECT 1", 90)
    patiently(sites["C"], "INSERT INTO slots VALUES ('C', 2) ON CONFLICT DO NOTHING", 90)
    Path(folder, "new.toml").write_text(SITES + COPY)
    tidemark(
        folder, *(["apply", f"{folder}/new.toml"] if is_fill else ["retire", "C", "--heir", "B", "--yes"])
    ).check_returncode()
    wanted = [(1,), (2,)]
    if not (is_fill or is_quiet):
        patiently(sites["B"], "INSERT INTO slots VALUES ('C', 3) ON CONFLICT DO NOTHING", 90)
        wanted.append((3,))
    if patiently(sites["A"], READ, 90) != wanted:
        not_staged("A has not got the rows")
    time.sleep(12)
    restarted = "A,B,C" if is_fill else "A,B"
    fault(folder, "kill", restarted)
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    fault(folder, "start", restarted)
    if not is_quiet:
        wanted.append((4,))
        patiently(sites["C" if is_fill else "B"], "INSERT INTO slots VALUES ('C', 4) ON CONFLICT DO NOTHING", 30)
    seen = patiently(sites["A"], READ, 30)
    print(tidemark(folder, "status").stdout.split("\n\n")[0], tidemark(folder, "check").stdout, sep="\n")
    verdict(seen != wanted, f"an exact read at A gets {seen}, of {wanted}")
