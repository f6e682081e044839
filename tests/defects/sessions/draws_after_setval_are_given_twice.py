#!/usr/bin/python3
"""What a block drew after its own setval was given to another client too, though that setval never committed.

The block draws from its own copy of the counter (next_value in crates/sql/src/drawing.rs), and nothing reserved those values. Only a
COMMIT of the setval noticed. In PostgreSQL the setval holds at once, so the two clients get different values.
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

    # In each order of the draws, and also if the other has set the sequence too. Only a block may be refused.
    clients = {"b": block, "o": other}
    for setters in ("b", "bo"):
        for order in ("bob", "obo", "bbo", "boo"):
            last, drawn = sql(other, "SELECT nextval('s')")[0][0], []
            for name in setters:
                sql(clients[name], f"BEGIN; SELECT setval('s', {last})")
            for name in order:
                value = attempt(clients[name], "SELECT nextval('s')")
                if name not in setters or value not in ("40001", "25P02"):
                    drawn.append(value[0][0])
            for name in setters:
                sql(clients[name], "ROLLBACK")
            drawn.append(sql(other, "SELECT nextval('s')")[0][0])
            if len(set(drawn)) < len(drawn):
                twice.append((setters, order, drawn))

    # A block that has gone back behind its own draws leaves no gap.
    sql(block, "BEGIN; SELECT setval('s', 9000), nextval('s')")
    sql(block, "SELECT setval('s', 5000), nextval('s')")
    sql(block, "ROLLBACK")
    after = sql(other, "SELECT nextval('s')")[0][0]
    verdict(twice or after != 5002, f"given twice: {twice}; after 5001 came {after}")
