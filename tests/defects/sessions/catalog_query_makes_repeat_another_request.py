#!/usr/bin/python3
"""A request has a catalog query, which counts for its id only if it runs before any BEGIN. A true repeat with another Flush or BEGIN hears 55T06.

Promise: a repeat gets its first answer or 55T05, and only another request gets 55T06 (P74, P75).
"""
from common import cluster, connect, not_staged, sql, verdict
from pipelines import at_once, flushed, request

ADD, OTHER, CATALOG = "INSERT INTO log VALUES (1)", "INSERT INTO log VALUES (2)", "SELECT count(*) FROM pg_class"
WAYS = {
    "no BEGIN": lambda write: at_once(CATALOG, write),
    "a block": lambda write: at_once("BEGIN", CATALOG, write, "COMMIT"),
    "a late BEGIN": lambda write: at_once(CATALOG, "BEGIN", write, "COMMIT"),
    "a late BEGIN after a Flush": lambda write: flushed(CATALOG)[:1] + at_once("BEGIN", write, "COMMIT"),
}

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    site, wrong = sites["A"], []
    sql(admin := connect(site), "SET statement_timeout = '60s'; CREATE TABLE log (n int)")
    for id, steps in WAYS.items():
        if isinstance(first := request(site, id, *steps(ADD)), str):
            not_staged(f"{id} got {first}")
        for way, again in WAYS.items():
            told = [request(site, id, *again(write)) for write in (ADD, OTHER)]
            if told != [first if id == way == "no BEGIN" else "55T05", "55T06"]:
                wrong.append(f"after {id}, a repeat with {way} and another request got {told}")
    wrong += ["a request ran twice"] * (sql(admin, "SELECT count(*) FROM log") != [(len(WAYS),)])
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
