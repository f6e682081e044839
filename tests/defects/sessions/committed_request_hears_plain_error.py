#!/usr/bin/python3
"""A true repeat of a committed request, which waits midway, hears 0A000 or 55P03. Its client may take that for a failure, and book again.

Promise: once a transaction may have taken effect, its client is told that it did, or 40003 (P6).
"""
from common import ONE_SITE, cluster, connect, sql, verdict
from pipelines import at_once, flushed, query, request

ADD = "INSERT INTO log VALUES (1)"

with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    site, wrong = sites["A"], []
    admin = connect(site)
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int, id serial)")
    cases = {
        "a try": ["SELECT pg_try_advisory_xact_lock(1)", ADD],
        "a wait": ["SET lock_timeout = '50ms'", "SELECT pg_advisory_xact_lock(1)", ADD],
        "a later wait": [ADD, "SET lock_timeout = '50ms'", "SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"],
    }
    firsts = {id: request(site, id, *flushed(*texts)) for id, texts in cases.items()}
    sql(admin, "SELECT pg_advisory_lock(1)")
    told = {id: request(site, id, *flushed(*texts)) for id, texts in cases.items()}
    in_one_piece = request(site, "a later wait", *at_once(*cases["a later wait"]))
    unused = [request(site, "unused", *send(*cases["a wait"])) for send in (flushed, at_once)]
    wrong += [f"a request under an unused id got {unused}"] * (unused != ["55P03"] * 2)
    sql(admin, "SELECT pg_advisory_unlock(1)")
    wrong += [f"{id} is not answered once the lock is free" for id in cases if request(site, id, *flushed(*cases[id])) != firsts[id]]

    late = (query("RESET tidemark.request_id"), b"Z"), *flushed("SELECT count(*), repeat('x', 5000) FROM log", "SET tidemark.request_id = 'late'", ADD)
    firsts["late"], told["late"] = request(site, "late", *late), request(site, "late", *late)
    wrong += [f"{id} got {first}" for id, first in firsts.items() if isinstance(first, str)]
    wrong += [f"the repeat of {id} got {code}" for id, code in told.items() if code != "40003"]
    wrong += [f"a repeat in one piece got {in_one_piece}"] * (in_one_piece != "55T05")
    wrong += ["a request ran twice"] * (sql(admin, "SELECT count(*) FROM log") != [(len(firsts),)])
    verdict(bool(wrong), "; ".join(wrong) or "no repeat was told that it had failed")
