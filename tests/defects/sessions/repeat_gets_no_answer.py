#!/usr/bin/python3
"""A repeat that has no BEGIN is not given its first answer, if it has already been told something that does not go with that answer.

It is told, truly, that it has committed (55T05). If it waits midway, and so may yet be another request, it gets 40003 with the position.
Nothing takes effect twice. Broken: a repeat gets the first answer, and only a block gets 55T05 (P74).
"""
from common import ONE_SITE, cluster, connect, not_staged, sql, verdict
from pipelines import at_once, flushed, message, query, request, statement

ADD, RANDOM = "INSERT INTO log (n) VALUES (1) RETURNING *", "SELECT random() FROM log LIMIT 1"


def name(id):
    return f"SET tidemark.request_id = '{id}'"


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    site, firsts, again = sites["A"], {}, {}
    admin = connect(site)
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int); INSERT INTO log VALUES (0)")

    def twice(id, *steps, between=None):
        firsts[id] = request(site, id, *steps)
        if between:
            sql(admin, between)
        again[id] = request(site, id, *steps)

    unname = (query("RESET tidemark.request_id"), b"Z")
    parse, bind = message(b"P", b"s\0" + ADD.encode() + bytes(3)), message(b"B", b"\0s\0" + bytes(6))
    run = message(b"E", bytes(5)) + message(b"S")
    prepare, execute = (parse + message(b"D", b"Ss\0") + message(b"S"), b"Z"), (bind + run, b"Z")
    twice("described first", unname, prepare, (statement(name("described first")) + execute[0], b"Z"), between="ALTER TABLE log ADD note text")
    portal = (parse + bind + message(b"D", b"P\0") + run, b"Z")
    twice("portal", portal, between="ALTER TABLE log ADD more text")
    block = request(site, "block", *at_once("BEGIN", long := f"{ADD}, repeat('x', 5000)", "COMMIT"))
    firsts["block"] = block if isinstance(block, str) else [reply for reply in block if reply not in (b"BEGIN\0", b"COMMIT\0")]
    again["block"] = request(site, "block", *flushed(long))
    twice("named late", unname, *flushed(RANDOM, name("named late"), ADD))
    twice("lock", *at_once("SELECT pg_try_advisory_lock(1)", ADD, "SELECT pg_advisory_unlock(1)"), between="SELECT pg_advisory_lock(1)")
    steps = flushed(RANDOM, ADD)
    again["overlap"] = request(site, "overlap", *steps[:-1], lambda: firsts.update(overlap=request(site, "overlap", *steps)), steps[-1])
    if any(isinstance(first, str) for first in firsts.values()):
        not_staged(f"the first attempts got {firsts}")
    unanswered = {id: told for id, told in again.items() if told != firsts[id]}
    verdict(bool(unanswered), f"the repeats got {unanswered}")
