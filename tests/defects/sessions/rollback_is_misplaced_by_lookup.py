#!/usr/bin/python3
"""One attempt counts a pool's test or a catalog query, and the other does not. A request that has rolled back another write hears 55T05, and the true repeat 55T06.

Promise: a repeated block gets 55T05, and only another request gets 55T06 (P74, P75).
"""
from itertools import product
from common import ONE_SITE, attempt, cluster, connect, not_staged, sql, verdict
from pipelines import at_once, flushed, query, request

ONE, TWO = "INSERT INTO log VALUES (1)", "INSERT INTO log VALUES (2)"
KEEPS = {1: [ONE, "SAVEPOINT a", TWO, "ROLLBACK TO a", "COMMIT"], 2: ["SAVEPOINT a", ONE, "ROLLBACK TO a", TWO, "COMMIT"]}
LOOKUPS = ["SELECT count(*) FROM pg_class"]
WAYS = {
    "in the block": lambda lookup, rest: at_once("BEGIN", lookup, *rest),
    "before BEGIN": lambda lookup, rest: flushed(lookup)[:1] + at_once("BEGIN", *rest),
    "in one string": lambda lookup, rest: [(query("; ".join(["BEGIN", lookup, *rest])), b"Z")],
    "before one string": lambda lookup, rest: flushed(lookup)[:1] + [(query("; ".join(["BEGIN", *rest])), b"Z")],
}
OPEN, WAIT = "BEGIN; SET lock_timeout = '20ms'; SAVEPOINT a", "SELECT pg_advisory_xact_lock(1)"

with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    site, wrong, due = sites["A"], [], []
    sql(admin := connect(site), "SET statement_timeout = '60s'; CREATE TABLE log (n int)")
    for id, (lookup, way, kept) in enumerate(product(LOOKUPS, ["in one string", "before BEGIN"], KEEPS)):
        if isinstance(first := request(site, id, *WAYS[way](lookup, KEEPS[kept])), str):
            not_staged(f"the first attempt got {first}")
        due.append((kept,))
        for again, keeps in product(WAYS, KEEPS):
            told = request(site, id, *WAYS[again](lookup, KEEPS[keeps]))
            if told != ("55T05" if keeps == kept else "55T06"):
                wrong.append(f"{lookup} {way}, then {again}: {'the repeat' if keeps == kept else 'another request'} got {told}")

    # A constant is a statement like any other, so it belongs inside the block.
    for id, kept in enumerate(KEEPS, len(due)):
        if isinstance(first := request(site, id, *WAYS["in one string"]("SELECT 1", KEEPS[kept])), str):
            not_staged(f"the first attempt got {first}")
        due.append((kept,))
        for again, keeps in product(["in the block", "in one string"], KEEPS):
            told = request(site, id, *WAYS[again]("SELECT 1", KEEPS[keeps]))
            if told != ("55T05" if keeps == kept else "55T06"):
                wrong.append(f"SELECT 1, then {again}: {'the repeat' if keeps == kept else 'another request'} got {told}")

    # The first attempt also drops a call, which times out.
    sql(admin, "SELECT pg_advisory_lock(1)")
    for id, lookup in enumerate(LOOKUPS, len(due)):
        sql(client := connect(site), "SET statement_timeout = '60s'; SET lock_timeout = '20ms'")
        told = [attempt(client, text) for text in (f"BEGIN; SET tidemark.request_id = '{id}'", lookup, "SAVEPOINT a", WAIT, "ROLLBACK TO a", ONE, "COMMIT")]
        if [it for it in told if isinstance(it, str)] != ["55P03"]:
            not_staged(f"the first attempt got {told}")
        due.append((1,))
        for text, answer in (WAIT, "55T05"), (TWO, "55T06"):
            if (told := request(site, id, *flushed(lookup)[:1], (query(f"{OPEN}; {text}"), b"Z"))) != answer:
                wrong.append(f"{lookup} and a dropped call, then {text}: it got {told}")
    wrong += ["a request ran twice"] * (sql(admin, "SELECT n FROM log ORDER BY n") != sorted(due))
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
