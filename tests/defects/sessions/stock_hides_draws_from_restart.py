#!/usr/bin/python3
"""A block restarts a busy sequence just after its last value. Another client draws before the COMMIT, and gets that value again after it.

A node's stock has put the counter further on, so the RESTART is taken for one backwards, which forgets all draws (restart_at in
crates/sql/src/ddl/sequence.rs). Without a stock the block gets 40001. In PostgreSQL the other client waits.
"""
from common import attempt, cluster, connect, draw_until_stocked, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other = connect(sites["A"]), connect(sites["A"])
    sql(block, "CREATE SEQUENCE s")
    last, _ = draw_until_stocked(other, "s")
    sql(block, f"BEGIN; ALTER SEQUENCE s RESTART {last + 1}")
    before = sql(other, "SELECT nextval('s')")
    attempt(block, "COMMIT")
    after = sql(other, "SELECT nextval('s')")
    verdict(before == after, f"drawn before the COMMIT: {before}, and after it: {after}")
