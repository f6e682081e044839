"""A cut-off holder that already has a table's replacement gives no rows, and no 55T04, for the earlier table's cursor.

Class: wrong
Promise: docs/change-feed.md: a feed "is serializable like any other read", and a consumer "gets every change after it, or 55T04".
Cause: `look_beyond_feed` (core/src/run/feed.rs) takes any stalled node to be perhaps behind the cursor, even one that is ahead of it.
Right outcome: 55T04, as before 1bcbc226. So too at the healthy owner under a statement_timeout of 400 ms.
"""

import time

from defaults import attempt, cluster, connect, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.plans]\nA = ["B"]\n'
TABLE = "CREATE TABLE plans (port text, id int, PRIMARY KEY (port, id))"

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, TABLE), sql(a, "INSERT INTO plans VALUES ('A', 1)")
    [(cursor, had)] = sql(b, "SELECT tidemark.feed_cursor('plans', 'A'), count(*) FROM plans WHERE port = 'A'")
    sql(a, "DROP TABLE plans"), sql(a, TABLE), time.sleep(1)
    look = f"SELECT (SELECT count(*) FROM tidemark.changes('plans', 'A', '{cursor}'::text, 10)), count(*) FROM plans WHERE port = 'A'"
    healthy, hurried = attempt(b, look), attempt(a, "SET statement_timeout = 400; " + look)
    tidemark(folder, "fault", "kill", "A", check=True)
    lost = [attempt(b, look) for _ in range(3) if not time.sleep(2)]
verdict(
    [healthy, hurried, *lost] != ["55T04"] * 5,
    f"the consumer has {had} row; (changes, rows) with A lost: {lost}; healthy: {healthy}; at the owner with a 400 ms timeout: {hurried}",
)
