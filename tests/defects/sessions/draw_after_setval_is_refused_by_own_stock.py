#!/usr/bin/python3
"""A block that has filled a stock, and then sets the sequence to its last value, gets 40001 at its next draw though nobody else draws.

Demand::set_aside (crates/sql/src/drawing/aside.rs) finds the counter at the stock's end, and cannot tell whether others have drawn from
that stock. A test that inserts rows, loads a fixture and inserts again does this, and it never meant to commit.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other = connect(sites["A"]), connect(sites["A"])
    sql(other, "CREATE SEQUENCE s; CREATE TABLE t (id bigint PRIMARY KEY)")
    sql(block, "BEGIN; INSERT INTO t VALUES (0)")
    drawn = sql(block, "SELECT nextval('s');" * 100)[0][0]
    if sql(other, "SELECT last_value FROM s")[0][0] <= drawn:
        not_staged("the node kept no stock")
    sql(block, f"SELECT setval('s', {drawn})")
    after = attempt(block, "SELECT nextval('s')")
    verdict(after != [(drawn + 1,)], f"after {drawn} came {after}")
