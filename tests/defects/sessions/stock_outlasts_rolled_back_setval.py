#!/usr/bin/python3
"""After a setval forwards that is rolled back, a busy sequence gave lower values, with no warning. None was given twice.

A node's stock had already put the counter there, so SetCounters::advance (crates/sql/src/drawing.rs) did nothing, and the stock stayed.
In PostgreSQL no rollback takes a setval back.
"""
from common import cluster, connect, draw_until_stocked, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other = connect(sites["A"]), connect(sites["A"])
    sql(block, "CREATE SEQUENCE s")
    _, counter = draw_until_stocked(other, "s")
    sql(block, f"BEGIN; SELECT setval('s', {counter})")
    sql(block, "ROLLBACK")
    drawn = sql(other, "SELECT nextval('s')")[0][0]
    verdict(drawn <= counter, f"{drawn} follows a setval to {counter}")
