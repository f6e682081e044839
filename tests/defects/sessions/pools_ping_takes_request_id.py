#!/usr/bin/python3
"""A pool tests the connection in a block of its own, between the SET of a request id and the write. The write has no id, and its repeat writes again.

A driver without auto-commit sends that BEGIN unasked. Promise: a transaction with a request id takes effect at most once (P73).
"""
from common import DIRECT, attempt, cluster, connect, sql, verdict

PINGS = [["BEGIN", "SELECT 1", "ROLLBACK"], ["BEGIN; SELECT 1", "ROLLBACK"], ["BEGIN", "SELECT 1", "COMMIT"]]

with cluster(DIRECT, "--memory", "128") as (_, sites):
    client, wrong = connect(sites["A"]), []
    sql(client, "SET statement_timeout = '60s'")
    sql(client, "CREATE TABLE log (n int)")
    for number, ping in enumerate(PINGS):
        for _ in range(2):
            for text in [f"SET tidemark.request_id = '{number}'", *ping, f"INSERT INTO log VALUES ({number})"]:
                attempt(client, text)
        if (count := sql(client, f"SELECT count(*) FROM log WHERE n = {number}")[0][0]) != 1:
            wrong.append(f"{count} rows after {ping}")
    # A block that sets the id itself keeps it.
    for text in "BEGIN", "SET tidemark.request_id = 'own'", "SELECT 1", "COMMIT":
        sql(client, text)
    if sql(client, "SHOW tidemark.request_id") != [("",)]:
        wrong.append("a block's own id was left for the next")
    verdict(bool(wrong), "; ".join(wrong) or "each write took effect once")
