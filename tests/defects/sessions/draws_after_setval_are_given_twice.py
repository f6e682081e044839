#!/usr/bin/python3
"""What a block draws after its own setval is given to another client too, though that setval never commits.

The block draws from its own copy of the counter (next_value in crates/sql/src/drawing.rs), and nothing reserves those values. Only a
COMMIT of the setval notices. In PostgreSQL the setval holds at once, so the two clients get different values.
"""
from common import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other, twice = connect(sites["A"]), connect(sites["A"]), []
    sql(block, "CREATE SEQUENCE s")
    for ending in ("ROLLBACK", "ROLLBACK TO a; COMMIT"):
        last = sql(other, "SELECT nextval('s')")[0][0]
        sql(block, f"BEGIN; SAVEPOINT a; SELECT setval('s', {last})")
        own, others = sql(block, "SELECT nextval('s')"), sql(other, "SELECT nextval('s')")
        if attempt(block, ending) != "40001" and own == others:
            twice.append((ending, own[0][0]))
        sql(block, "ROLLBACK")
    verdict(twice, f"given to both clients: {twice}")
