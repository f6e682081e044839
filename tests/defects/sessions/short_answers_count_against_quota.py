#!/usr/bin/python3
"""A role has used up its quota for answers under request ids. Its block is refused for short answers that it never asked to have kept.

Promise: a record counts only if it is over 8 KiB, and a block has 4 KiB more (docs/sql.md, Limits).
"""
import itertools
from common import attempt, cluster, connect, not_staged, sql, verdict

ADD, ids = "INSERT INTO log VALUES (1)", itertools.count()


def named(text):
    return attempt(clerk, f"SET tidemark.request_id = '{next(ids)}'; {text}")


with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    sql(admin := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE log (n int)")
    sql(admin, "CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT SELECT, INSERT ON log TO clerk")
    sql(clerk := connect(sites["A"], user="clerk", password="secret"), "SET statement_timeout = '60s'")
    for size in 4_000_000, 500_000, 60_000, 8_200:
        while not isinstance(told := named(f"{ADD} RETURNING repeat('x', {size})"), str):
            pass
        if told != "54000":
            not_staged(f"a long answer got {told}")
    # Its statements take about 6 KiB of the record, and its answers 3 KiB.
    named(f"BEGIN; {ADD} RETURNING repeat('x', 3000)")
    told = attempt(clerk, f"{ADD}; " * 350 + "COMMIT")
    verdict(told == "54000", f"the block got {told}")
