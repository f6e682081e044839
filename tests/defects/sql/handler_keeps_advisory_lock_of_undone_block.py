"""A transaction's advisory lock that was taken in a block stays held after a handler has undone that block, so other sessions are
kept out until COMMIT.

Class: promise. ROLLBACK TO does release it. The manual excepts only claims.
Promise: docs/triggers.md, "exception handlers ... mean what they do in PostgreSQL 15".
Cause: `Machine::attempt` (crates/sql/src/run/attempt.rs) undoes writes, notes and the scratch, but tells the session nothing
of the locks.
Right outcome: on PostgreSQL 15 the other session gets the lock. `0A000` is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def is_free_after(key, *statements):
    sql(first, "BEGIN")
    answers = [attempt(first, text % key if "%" in text else text) for text in statements]
    is_free = "0A000" in answers or sql(second, f"SELECT pg_try_advisory_xact_lock({key})")[0][0]
    sql(first, "ROLLBACK")
    return is_free


with cluster("[sites]\nA = 1\n") as (folder, sites):
    first, second = connect(sites["A"]), connect(sites["A"])
    if not is_free_after(1, "SAVEPOINT s", "SELECT pg_advisory_xact_lock(%d)", "ROLLBACK TO s", "SELECT 1"):
        not_staged("ROLLBACK TO kept the lock")
    is_free = is_free_after(
        2,
        "DO $$ BEGIN PERFORM pg_advisory_xact_lock(%d); RAISE 'sold out'; EXCEPTION WHEN raise_exception THEN NULL; END $$",
        "SELECT 1",
    )
    verdict(not is_free, f"after the handler, the other session's pg_try_advisory_xact_lock gave {is_free}")
