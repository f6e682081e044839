"""Retiring a lost port raises `_version` and a feed's `seq` by 2^34, and changes that are kept get `55T04`.

Class: promise
Promise: P22, P29 and P30.
Cause: the heir must not give again a number that the lost port may have given. No fix is possible.
Right outcome: the row's second change has version 2 and number 2.
"""

from _takeover import fault, patiently, take_over
from defaults import cluster, failed, verdict

WRITE = "SET tidemark.await_standby = on; INSERT INTO slots VALUES ('B', 10) ON CONFLICT DO NOTHING"

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[standby]\nB = "A"\n', "--memory", "128") as (folder, sites):
    patiently(sites["B"], "CREATE TABLE slots (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port)", 60)
    patiently(sites["B"], WRITE, 60)
    patiently(sites["A"], "SET tidemark.max_lag = 0; SELECT * FROM slots WHERE port = 'B'", 60)
    [(cursor,)] = patiently(sites["A"], "SET tidemark.max_lag = 0; SELECT tidemark.feed_cursor('slots', 'B')", 60)
    fault(folder, "kill", "B"), take_over(folder, "B", "A")
    version = patiently(sites["A"], "UPDATE slots SET free = 3 WHERE port = 'B' RETURNING _version", 60)
    if not isinstance(version, list) or len(version) != 1:
        failed(f"the heir's write has got {version}")
    numbers = patiently(sites["A"], f"SET tidemark.max_lag = 0; SELECT seq FROM tidemark.changes('slots', 'B', '{cursor}', 10)", 60)
    verdict([version, numbers] != [[(2,)]] * 2, f"the second change has version {version}, and the feed after 1 gives {numbers}")
