#!/usr/bin/python3
"""A transaction that has had no answer must not get 40001 for what it draws after its own setval.

That setval counts as later than every draw so far (Demand::allow_repeats in crates/sql/src/drawing/aside.rs). The counter moves past
the transaction's snapshot because its own draws fill a stock, and then because another client draws. Only the second needs that rule.
"""
import threading
from common import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other = connect(sites["A"]), connect(sites["A"])
    sql(other, "CREATE SEQUENCE s")
    answer = attempt(block, "BEGIN;" + "SELECT nextval('s');" * 100 + "SELECT setval('s', 100), nextval('s')")
    others = sql(other, "SELECT nextval('s')")[0][0]
    if answer == [(100, 101)] and others == 102:
        not_staged("the node kept no stock")

    def draw():
        while not stopping.is_set():
            attempt(other, "SELECT max(nextval('s')) FROM generate_series(1, 5000)")

    stopping, beside = threading.Event(), set()
    sql(block, "ROLLBACK"), sql(block, "SET statement_timeout = '60s'")
    (drawer := threading.Thread(target=draw, daemon=True)).start()
    for _ in range(60):
        beside.add(str(attempt(block, "BEGIN; SELECT setval('s', 1), nextval('s')"))), sql(block, "ROLLBACK")
    stopping.set(), drawer.join()
    is_broken = answer != [(100, 101)] or others <= 101 or "40001" in beside
    verdict(is_broken, f"the block got {answer}, and then another client {others}; beside its draws, blocks got {beside}")
