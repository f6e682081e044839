#!/usr/bin/python3
"""P94: naming a field of a record without reading it gets 0A000 if the record's row has that field, but other columns beside it."""
from common import attempt, cluster, connect, sql, verdict

BLOCK = """DO $$ DECLARE r record; x bool := false; BEGIN
    IF NOT x THEN SELECT 1 AS a, 2 AS b INTO r; ELSE SELECT 1 AS a, 3 AS c INTO r; END IF; {}; END $$"""
CASES = [("IF x AND r.a = 1 THEN END IF", [-1]), ("PERFORM r.a WHERE x", [-1]), ("IF x AND r.c = 1 THEN END IF", ["42703", "0A000"])]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'")
    wrong = [f"{step} gave {got}" for step, allowed in CASES if (got := attempt(client, BLOCK.format(step))) not in allowed]
verdict(bool(wrong), "; ".join(wrong) or "only a field that the row lacks was refused")
