#!/usr/bin/python3
"""A block restarted a busy sequence just after its last value. Another client drew before the COMMIT, and got that value again after it.

A draw from a node's stock does not move the counter, which was all that check_restarts (crates/sql/src/drawing.rs) looked at.
In PostgreSQL the other client waits. If nobody draws, the RESTART must still commit.
"""
from common import attempt, cluster, connect, draw_until_stocked, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other, wrong = connect(sites["A"]), connect(sites["A"]), []
    sql(block, "CREATE SEQUENCE s")
    draw = lambda: sql(other, "SELECT nextval('s')")[0][0]
    last, _ = draw_until_stocked(other, "s")
    sql(block, f"BEGIN; ALTER SEQUENCE s RESTART {last + 1}")
    before = draw()
    attempt(block, "COMMIT")
    if (after := draw()) <= before:
        wrong.append(f"{before} was drawn before the COMMIT, and {after} after it")
    for texts in (["{}"], ["BEGIN", "{}", "COMMIT"]):
        last, _ = draw_until_stocked(other, "s")
        for text in texts:
            sql(block, text.format(f"ALTER SEQUENCE s RESTART {last + 1}"))
        if (after := draw()) != last + 1:
            wrong.append(f"{after} follows a RESTART at {last + 1}")
    verdict(wrong, f"wrong: {wrong}")
