"""A holder that has gone back is reseeded, but never learns how high the deleted rows' versions were. It gives those out again.

Class: wrong
Promise: that a key never has the same `_version` twice, so that a stale compare-and-set fails.
Cause: `strike_off` numbers a deletion from the holder's own old version, and no chunk carries the writer's `Frontier::deleted`.
Right outcome: the stale compare-and-set changes no row. `control` keeps A's newest disk.
"""

import shutil
import sys
import time

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.slots]\nB = ["A"]\n'
ROW = "port = 'B' AND n = 1"
READ = "SET tidemark.max_lag = 0; SELECT count(*) FROM slots WHERE port = 'B' AND n BETWEEN 1 AND 20000"
CHURN = "INSERT INTO slots SELECT 'B', n * 100000, 0, repeat(md5(random()::text), 500) FROM generate_series(-125, 125) n"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    patiently(sites["B"], "CREATE TABLE slots (port text, n integer, sold integer, pad text, PRIMARY KEY (port, n))", 90)
    patiently(sites["B"], "INSERT INTO slots SELECT 'B', n, 0 FROM generate_series(1, 20000) n ON CONFLICT DO NOTHING", 90)
    patiently(sites["A"], READ, 90)
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "A")
    given = [
        patiently(sites["B"], f"UPDATE slots SET sold = sold + 1 WHERE {ROW} RETURNING _version", 90)[0][0] for _ in range(9)
    ]
    patiently(sites["B"], "DELETE FROM slots WHERE port = 'B'", 90), patiently(sites["A"], READ, 90)
    # So that B has forgotten the deletions, which takes a compaction.
    time.sleep(12)
    for _ in range(70):
        patiently(sites["B"], f"{CHURN} ON CONFLICT (port, n) DO UPDATE SET pad = excluded.pad", 90), time.sleep(0.2)
    time.sleep(6)
    fault(folder, "kill", "A")
    if "control" not in sys.argv:
        shutil.rmtree(disk), shutil.move(f"{folder}/old", disk)
    fault(folder, "start", "A")
    if patiently(sites["A"], READ, 120) != [(0,)]:
        not_staged("A has not been reseeded")
    print(tidemark(folder, "check").stdout)
    tidemark(folder, "retire", "B", "--heir", "A", "--yes").check_returncode()
    new = patiently(sites["A"], "INSERT INTO slots VALUES ('B', 1, 77) RETURNING _version", 90)[0][0]
    changed = patiently(sites["A"], f"UPDATE slots SET sold = 0 WHERE {ROW} AND _version = {given[1]}", 90)
    verdict(
        new <= max(given), f"B gave the versions {given}; the new row has {new}; a stale compare-and-set changes {changed} rows"
    )
