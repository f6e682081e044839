#!/usr/bin/python3
"""A block fails to get an advisory lock, goes on from a savepoint and commits. Its true repeat hears 55T06, and so may book again under a new id.

Promise: a repeated block gets 55T05, and only another request gets 55T06 (P74, P75).
"""
from common import ONE_SITE, attempt, cluster, connect, not_staged, sql, verdict

STEPS = "BEGIN; SET tidemark.request_id = 'booking'", "SET LOCAL lock_timeout = '20ms'", "SAVEPOINT a", "SELECT pg_advisory_xact_lock(1)", "ROLLBACK TO a", "INSERT INTO log VALUES (1)", "COMMIT"


def errors(site, steps):
    client = connect(site)
    sql(client, "SET statement_timeout = '60s'")
    return [told for text in steps if isinstance(told := attempt(client, text), str)]


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE TABLE log (n int)"), sql(admin, "SELECT pg_advisory_lock(1)")
    if (first := errors(sites["A"], STEPS)) != ["55P03"]:
        not_staged(f"the first attempt got {first}")
    repeats = [errors(sites["A"], STEPS)]
    sql(admin, "SELECT pg_advisory_unlock(1)"), repeats.append(errors(sites["A"], STEPS))
    rows = sql(admin, "SELECT n FROM log")
    is_broken = rows != [(1,)] or any("55T06" in told or "55T05" not in told for told in repeats)
    verdict(is_broken, f"with the lock taken and then free, the repeats got {repeats}; rows {rows}")
