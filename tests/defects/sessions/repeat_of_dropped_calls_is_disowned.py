#!/usr/bin/python3
"""A block goes on from a savepoint after a statement has timed out, or has not been reached. Its true repeat hears 55T06.

Promise: a repeated block gets 55T05, and only another request gets 55T06 (P74, P75).
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

LOCK, ADD, UNDO = "SELECT pg_advisory_xact_lock(1)", "INSERT INTO log VALUES (1)", "ROLLBACK TO a"
CASES = {
    "statement timeout": (["SET LOCAL lock_timeout = 0; SET LOCAL statement_timeout = '50ms'; " + LOCK, UNDO, ADD], ["57014"]),
    "behind a lock": ([f"{LOCK}; {ADD}", UNDO, "SELECT 2 + 2", ADD], ["55P03"]),
    "behind an error": (["SELECT count(*) / 0 FROM log; DELETE FROM log", UNDO, ADD], ["22012"]),
    "twice": (["SELECT 2 + 2", UNDO, LOCK, UNDO, LOCK, UNDO, ADD], ["55P03"] * 2),
}


def begin(id):
    client = connect(sites["A"])
    sql(client, f"SET statement_timeout = '60s'; SET lock_timeout = '20ms'; SET tidemark.request_id = '{id}'; BEGIN; SAVEPOINT a")
    return client


def errors(client, *steps):
    return [told for text in steps if isinstance(told := attempt(client, text), str)]


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    admin, wrong = connect(sites["A"]), []
    sql(admin, "SET statement_timeout = '60s'; CREATE TABLE log (n int)"), sql(admin, "SELECT pg_advisory_lock(1)")
    for id, (steps, due) in CASES.items():
        if (first := errors(begin(id), *steps, "COMMIT")) != due:
            not_staged(f"the first attempt of {id} got {first}")
        # It goes on from the savepoint, whatever it is told.
        told = errors(begin(id), *steps, "COMMIT")
        wrong += [f"the repeat of {id} got {told}"] * ("55T06" in told or "55T05" not in told)
        told = errors(begin(id), "; ".join([*steps, "SELECT 3 + 3", "COMMIT"]).replace("50ms", "60s"))
        wrong += [f"another request under {id} got {told}"] * (told != ["55T06"])

    # Two attempts overlap, and only one gets the lock. Either may commit first.
    for winner in 0, 1:
        clients = [begin(f"overlap {winner}") for _ in range(2)]
        errors(clients[0], LOCK, UNDO, ADD), sql(admin, "SELECT pg_advisory_unlock(1)")
        errors(clients[1], LOCK, UNDO, ADD), sql(admin, "SELECT pg_advisory_lock(1)")
        told = errors(clients[winner], "COMMIT") + errors(clients[1 - winner], "COMMIT")
        wrong += [f"attempts that overlap got {told}"] * (told != ["55T05"])
    wrong += ["a request ran twice"] * (sql(admin, "SELECT count(*) FROM log") != [(len(CASES) + 2,)])
    verdict(bool(wrong), "; ".join(wrong) or "each repeat was recognised")
