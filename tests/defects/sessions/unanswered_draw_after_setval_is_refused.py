#!/usr/bin/python3
"""A transaction that has had no answer must not get 40001 for what it draws after its own setval.

That setval counts as later than every draw so far (Demand::allow_repeats in crates/sql/src/drawing/aside.rs). Here the counter moves
past the transaction's snapshot because its own draws fill a stock, so no timing is needed.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other = connect(sites["A"]), connect(sites["A"])
    sql(other, "CREATE SEQUENCE s")
    answer = attempt(block, "BEGIN;" + "SELECT nextval('s');" * 100 + "SELECT setval('s', 100), nextval('s')")
    others = sql(other, "SELECT nextval('s')")[0][0]
    if answer == [(100, 101)] and others == 102:
        not_staged("the node kept no stock")
    verdict(answer != [(100, 101)] or others <= 101, f"the block got {answer}, and then another client {others}")
