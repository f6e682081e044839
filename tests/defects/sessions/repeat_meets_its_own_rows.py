#!/usr/bin/python3
"""A repeat has found its id unused, and then moves to a snapshot that has its first attempt's commit. It fails on the rows of that.

Promise: a repeat is told that it has committed, and not 23505 or the like (P6, P74).
"""
from common import attempt, cluster, connect, sql, verdict

LOCK = "SELECT pg_advisory_xact_lock(1)"
# What the repeat sends before the first attempt commits, and after.
CASES = {
    "a lock": ["SELECT 2 + 2", LOCK, "INSERT INTO log VALUES (1)"],
    "a write that changes nothing": ["SELECT 2 + 2", "DELETE FROM log WHERE n = 0", "INSERT INTO log VALUES (2)"],
    "FOR UPDATE": ["SELECT 2 + 2", "SELECT 1 / free FROM seats FOR UPDATE", "UPDATE seats SET free = 0"],
    "a lock that a third has taken": ["SELECT 2 + 2", "SELECT pg_advisory_xact_lock(2)", "INSERT INTO log VALUES (3)"],
}

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(admin := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE log (n int PRIMARY KEY)")
    sql(admin, "CREATE TABLE seats (id int PRIMARY KEY, free int); INSERT INTO seats VALUES (1, 1)")
    wrong = []
    for id, (opening, *rest) in CASES.items():
        first, repeat = connect(sites["A"]), connect(sites["A"])
        for client in first, repeat:
            sql(client, f"SET statement_timeout = '60s'; SET lock_timeout = '20ms'; SET tidemark.request_id = '{id}'; BEGIN; {opening}")
        sql(first, "; ".join([*rest, "COMMIT"]))
        if "third" in id:
            sql(admin, "SELECT pg_advisory_lock(2)")
        told = next((told for text in [*rest, "COMMIT"] if isinstance(told := attempt(repeat, text), str)), "no error")
        wrong += [f"after {id} the repeat got {told}"] * (told != "55T05")
        repeat.close()
    verdict(bool(wrong), "; ".join(wrong) or "each repeat heard that it had committed")
