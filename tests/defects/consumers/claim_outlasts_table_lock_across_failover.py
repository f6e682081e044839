"""A claim that has lost to a lock on its whole table commits all the same, if the leader changes between the two commits.

Class: wrong
Promise: docs/sql.md: "Of an EXCLUSIVE or stronger lock and a lock on one of the table's rows, the second to commit gets 40001".
Cause: only the leader's memory knew of the table's lock. crates/executor/src/claims.rs, `end_locks`, ended the claims that a lock on a
row beat, but not those under a lock on a table, or under so many rows' locks that they count as one.
Right outcome: the claimant gets 40001. A claim in another table outlives the leader.
"""

from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict

LOCKS = {
    "jobs": "LOCK TABLE jobs",
    "many": "SELECT count(*) FROM (SELECT id FROM many ORDER BY id FOR UPDATE) it",
    "others": None,
}
WORK = "INSERT INTO runs VALUES (1)"

with cluster("[sites]\nA = 3\n") as (folder, sites):
    site = sites["A"]
    leading = leader(folder, "A", site["nodes"])
    followers = [node for node in site["nodes"] if node != leading]
    locker, claimants = connect_node(site, followers[0]), {table: connect_node(site, followers[0]) for table in LOCKS}
    sql(locker, "CREATE TABLE runs (job integer)")
    for table in LOCKS:
        sql(locker, f"CREATE TABLE {table} (id integer PRIMARY KEY); INSERT INTO {table} VALUES (70000)")
    sql(locker, "INSERT INTO many SELECT generate_series(1, 69999)")
    for table, lock in LOCKS.items():
        for text in "BEGIN", f"SELECT id FROM {table} WHERE id = 70000 FOR UPDATE NOWAIT", WORK:
            sql(claimants[table], text)
        if lock and (errors := [it for text in ("BEGIN", lock, WORK, "COMMIT") if isinstance(it := attempt(locker, text), str)]):
            not_staged(f"the lock on {table} got {errors}")
    tidemark(folder, "fault", "kill", leading["name"]).check_returncode()
    leader(folder, "A", followers)
    seen = {table: it if isinstance(it := attempt(claimants[table], "COMMIT"), str) else "commits" for table in LOCKS}
if seen["others"] != "commits":
    not_staged(f"the claim with no rival got {seen['others']}")
verdict(seen["jobs"] != "40001" or seen["many"] != "40001", f"after the failover, by table, the claimants: {seen}")
