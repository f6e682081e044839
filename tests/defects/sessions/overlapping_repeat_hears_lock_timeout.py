#!/usr/bin/python3
"""A repeat times out on the advisory lock of its own first attempt, which then commits. Its client has heard only 55P03, and may book again under a new id.

Promise: once a transaction may have taken effect, its client is told that it did, or 40003 (P6).
"""
from common import ONE_SITE, attempt, cluster, connect, sql, verdict

LOCK, ADD = "SELECT pg_advisory_xact_lock(1)", "INSERT INTO log VALUES (1)"

with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    first, repeat = connect(sites["A"]), connect(sites["A"])
    sql(first, "SET statement_timeout = '60s'; CREATE TABLE log (n int)")
    for client in first, repeat:
        sql(client, "SET statement_timeout = '60s'; SET lock_timeout = '50ms'"), sql(client, "SET tidemark.request_id = 'booking'; BEGIN")
    sql(first, LOCK), sql(first, ADD)
    told = attempt(repeat, LOCK)
    sql(repeat, "ROLLBACK")
    attempt(first, "COMMIT")
    rows = sql(repeat, "SELECT n FROM log")
    verdict(bool(rows) and told not in ("40003", "55T05"), f"the repeat got {told}, and the first attempt then left {rows}")
