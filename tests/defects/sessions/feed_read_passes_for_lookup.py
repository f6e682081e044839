"""A block reads a change feed beside a catalog, names a newer table, and commits although the feed has changed under it.

Class: wrong
Cause: the query counted as a mere look-up, which was not run again once its block had moved to a newer schema.
Right outcome: 40001, also for a block that has only read the catalogs.
"""

from defaults import attempt, cluster, connect, sql, verdict

READS = [
    "SELECT count(*) FROM tidemark.changes('t', 'A', 0, 100), pg_database",
    "SELECT tidemark.feed_cursor('t', 'A') FROM pg_database",
    "SELECT count(*) FROM pg_class",
]

with cluster("sites = { A = 1 }") as (_, sites):
    other, outcomes = connect(sites["A"]), []
    sql(other, "CREATE TABLE t (k int PRIMARY KEY)")
    for k, read in enumerate(READS):
        block = connect(sites["A"])
        sql(block, f"BEGIN; {read}")
        sql(other, f"INSERT INTO t VALUES ({k}); CREATE TABLE newer_{k} (k int)")
        outcomes.append(attempt(block, f"INSERT INTO newer_{k} VALUES (1)"))
        block.close()
verdict(outcomes != ["40001"] * len(READS), f"the blocks get {outcomes}")
