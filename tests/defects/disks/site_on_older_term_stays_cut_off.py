"""A site comes back on a disk that is three elections old and lacks no record. Its holder treats it as cut off.

Class: availability
Promise: copies catch up while their owner is in reach.
Cause: a leader echoes no ping of a term below the last that it has heard from that site.
Right outcome: the holder can read the site's next write.
"""

import shutil

from _takeover import fault, patiently
from defaults import cluster, not_staged, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[standby]\nA = "B"\n'
READ = "SET tidemark.max_lag = 0; SELECT n FROM slots WHERE port = 'A'"

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    disk = sites["A"]["nodes"][0]["data_dir"]
    patiently(sites["A"], "CREATE TABLE slots (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)", 90)
    patiently(sites["A"], "INSERT INTO slots VALUES ('A', 1)", 60)
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old")
    for _ in range(3):
        fault(folder, "start", "A")
        if [patiently(sites[site], READ, 60) for site in "AB"] != [[(1,)]] * 2:
            not_staged("B has not heard A's new leader")
        fault(folder, "kill", "A")
    shutil.rmtree(disk), shutil.move(f"{folder}/old", disk), fault(folder, "start", "A")
    written = patiently(sites["A"], "UPDATE slots SET n = 2 WHERE port = 'A'", 30)
    seen = patiently(sites["B"], READ, 15)
    verdict(seen != [(2,)], f"A's write got {written}, and an exact read at B {seen}")
