#!/usr/bin/python3
"""P92: ALTER INDEX and COMMENT ON INDEX give 42704 for a missing index. PostgreSQL 15 gives that only for DROP INDEX, and else 42P01."""
from common import attempt, cluster, connect, sql, verdict

CASES = [("ALTER INDEX nothing RENAME TO other", "42P01"), ("COMMENT ON INDEX nothing IS 'x'", "42P01"), ("DROP INDEX nothing", "42704"),
         ("ALTER INDEX IF EXISTS nothing RENAME TO other", -1), ("DROP INDEX IF EXISTS nothing", -1)]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'")
    wrong = [f"{text} gave {got}, not {expected}" for text, expected in CASES if (got := attempt(client, text)) != expected]
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
