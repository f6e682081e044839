#!/usr/bin/python3
"""A repeat without BEGIN is not given its first answer, however short, if the first attempt was a block or set its id after a Flush.

Promise: a repeat gets the first answer and position (P74). It must never get the answer to another statement, or a lock that it lacks.
"""
from common import ONE_SITE, attempt, cluster, connect, sql, verdict
from pipelines import at_once, flushed, query, request

ADD, READ, TRY = "INSERT INTO log VALUES (1) RETURNING random()", "SELECT count(*) FROM log", "SELECT pg_try_advisory_xact_lock(1)"
WAIT = "SELECT pg_advisory_xact_lock(1) IS NULL AS it"

with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    site, wrong = sites["A"], []
    sql(admin := connect(site), "SET statement_timeout = '60s'; CREATE TABLE log (n int)")

    def expect(what, told, due):
        wrong.extend([f"{what} got {str(told)[:60]}"] * (told != due))

    def block(id, *texts, send=flushed):
        return [reply for reply in request(site, id, *send("BEGIN", *texts, "COMMIT")) if reply not in (b"BEGIN\0", b"COMMIT\0")]

    for way, send in ("flushes", flushed), ("one piece", at_once):
        for texts in [ADD, READ], [READ]:
            first = block(id := f"{way}, {len(texts)}", *texts, send=send)
            for again in flushed, at_once:
                expect(f"a repeat of the block of {id}", request(site, id, *again(*texts)), first)
            expect(f"another than the block of {id}", request(site, id, *flushed(texts[0], ADD)), "55T06")
            expect(f"the block of {id} itself", request(site, id, *send("BEGIN", *texts, "COMMIT")), "55T05")
    late = (query("RESET tidemark.request_id"), b"Z"), *flushed("SELECT 2 + 2", "SET tidemark.request_id = 'late'", ADD)
    expect("a repeat that is named late", *[request(site, "late", *late) for _ in range(2)])
    late = (query("RESET tidemark.request_id"), b"Z"), *flushed(READ, "SET tidemark.request_id = 'other count'", ADD)
    expect("one that has had another answer by then", [request(site, "other count", *late) for _ in range(2)][1], "55T05")

    block("lock", TRY, ADD), block("catalogs", "SELECT count(*) FROM pg_class", ADD), block("undone", "SAVEPOINT a", ADD, "ROLLBACK TO a", ADD)
    sql(admin, "SELECT pg_advisory_lock(1)")
    sql(client := connect(site), "SET statement_timeout = '60s'; SET lock_timeout = '20ms'")
    for text in "BEGIN; SET tidemark.request_id = 'dropped'", "SAVEPOINT a", WAIT, "ROLLBACK TO a", "RELEASE a", "SELECT 1 = 1 AS it", ADD, "COMMIT":
        attempt(client, text)
    for id, text in ("lock", TRY), ("catalogs", ADD), ("undone", ADD), ("dropped", WAIT):
        expect(f"what begins like the block of {id}", request(site, id, *flushed(text)), "40003")
    expect("the count of rows", sql(admin, READ), [(8,)])
    verdict(bool(wrong), "; ".join(wrong) or "each repeat got its first answer")
