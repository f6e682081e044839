#!/usr/bin/python3
"""A request without BEGIN that only begins like the first under its id hears 55T05, though it has not committed. A true repeat hears it too.

That happened if it waited midway and the id had no answers for it, or if it ended in ROLLBACK (Execution::conclude in crates/session).
Promises: a repeat gets the first answer and position (P74), and other statements get 55T06 and have no effect (P75).
"""
from common import cluster, connect, sql, verdict
from pipelines import at_once, flushed, message, query, request

ADD, OTHER = "INSERT INTO log VALUES (1) RETURNING random()", "INSERT INTO log VALUES (2)"
READ, CATALOG = "SELECT count(*) FROM log", "SELECT count(*) FROM pg_class"
BEGINNINGS = {
    "a large answer": ["SELECT repeat('x', 2000000), random()"],
    "a transaction's lock": ["SELECT pg_advisory_xact_lock(1)"],
    "a later lock": [ADD, "SELECT pg_try_advisory_xact_lock(2)"],
    "a session's lock": ["SELECT pg_advisory_lock(3)", ADD, "SELECT pg_advisory_unlock(3)"],
    "the catalogs": [CATALOG],
    "the catalogs later": [ADD, CATALOG],
    "a constant": ["SELECT 1"],
}


def copy(before, data):
    return [(query("; ".join([*before, "COPY log FROM STDIN"])), b"G"), (message(b"d", data) + message(b"c"), b"Z")]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    site, wrong = sites["A"], []
    admin = connect(site)
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int)")

    def expect(what, got, due):
        if got != due:
            wrong.append(f"{what}: {str(got)[:40]}")

    def commit(id, *steps):
        if isinstance(first := request(site, id, *steps), str):
            wrong.append(f"{id} got {first}")
        return first

    def is_free(lock):
        return sql(admin, f"SELECT pg_try_advisory_xact_lock({lock})")[0][0]

    for name, texts in BEGINNINGS.items():
        name = name.replace("'", "")
        for way, send in ("flushes", flushed), ("one piece", at_once):
            first, rows = commit(id := f"{name}, {way}", *send(*texts, ADD, READ)), sql(admin, READ)
            expect(f"a repeat of {id}", request(site, id, *flushed(*texts, ADD, READ)), first)
            for other in [OTHER], [ADD], [ADD, READ, OTHER]:
                expect(f"another than {id}", request(site, id, *flushed(*texts, *other)), "55T06")
            expect(f"the rows after {id}", sql(admin, READ), rows)
        first = commit(id := f"{name}, copy", *copy(texts, b"3\n"))
        expect(f"a repeat of {id}", request(site, id, *copy(texts, b"3\n")), first)
        expect(f"another than {id}", request(site, id, *copy(texts, b"4\n")), "55T06")

    # A repeat has the lock that it is told of, or is refused.
    steps = flushed("SELECT pg_try_advisory_xact_lock(4)", ADD)
    first = commit("lock", *steps)
    expect("a repeat with a lock", request(site, "lock", steps[0], lambda: expect("the lock is free", is_free(4), False), *steps[1:]), first)
    sql(admin, "SELECT pg_advisory_lock(4)")
    expect("a repeat whose lock is taken", request(site, "lock", *steps), "40003")

    # One that overlaps the first gets the rest of its answer, if what it has had was the same.
    steps, firsts = flushed("SELECT 2 + 2")[:1] + at_once(ADD), []
    expect("an overlap", [request(site, "overlap", steps[0], lambda: firsts.append(commit("overlap", *steps)), steps[1])], firsts)

    commit("string", *at_once(ADD, READ))
    expect("another with the catalogs", request(site, "string", *flushed(ADD, CATALOG)), "55T06")
    for text in f"{ADD}; ROLLBACK", f"{ADD}; {READ}; ROLLBACK", f"BEGIN; {ADD}; ROLLBACK":
        expect(text, request(site, "string", (query(text), b"Z")), "55T06")
    # A block leaves no long answers, so nobody can tell yet.
    commit("block", *at_once("BEGIN", ADD, "SELECT repeat('x', 5000), random()", "COMMIT"))
    expect("another than a block", request(site, "block", *flushed(ADD, OTHER)), "40003")
    for _ in range(2):
        told = request(site, "late block", *flushed(ADD, CATALOG, "BEGIN", READ, "COMMIT"))
    expect("a repeat with a late BEGIN", told, "55T05")

    commit("large", *flushed(large := "SELECT repeat('x', 17000000) FROM log LIMIT 1", ADD))
    rows = sql(admin, READ)
    expect("another than one with too much to keep", request(site, "large", *flushed(large, OTHER)), "40003")
    expect("the rows after that", sql(admin, READ), rows)
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")
