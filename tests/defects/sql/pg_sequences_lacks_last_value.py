#!/usr/bin/python3
"""`pg_sequences.last_value` is always NULL. In PostgreSQL that means that the sequence has given no value (P92, P93)."""
from common import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE SEQUENCE s")
    sql(client, "SELECT nextval('s')")
    told = attempt(client, "SELECT last_value >= 1 FROM pg_sequences WHERE sequencename = 's'")
    verdict(told not in ([(True,)], "0A000"), f"after a draw, `last_value >= 1` gave {told}")
