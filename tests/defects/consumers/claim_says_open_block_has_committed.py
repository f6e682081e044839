"""Under `await_standby`, with the standby away, a `SKIP LOCKED` in an open block is told "the transaction is committed here". The
block is rolled back, and its write is nowhere.

Class: wrong
Promise: docs/standby.md, "Losing nothing": `40003` is given because "The write is committed here, but the standby is out of
reach or has not confirmed it in 2 s."
Cause: the statement's claims are a commit of their own, which waits for the standby. `execution.rs`
(crates/session/src/session, at `awaits_standby && !conclusion.absent().is_empty()`) then reports that commit as the client's.
Right outcome: whenever the client is told that its transaction is committed here, its row is there.
The control has no SKIP LOCKED, and is told so at its COMMIT.
"""

import time

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[standby]\nA = "B"\n', "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    sql(
        a,
        "CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id)); CREATE TABLE slots (port text, id integer, PRIMARY KEY (port, id))",
    )
    sql(a, "INSERT INTO slots VALUES ('A', 1)")
    tidemark(folder, "fault", "partition", "B", "rest").check_returncode()
    time.sleep(1.5)

    def book(id, clause):
        """The first error, and whether the booking is there."""
        terminal, words = connect(sites["A"]), ""
        try:
            for step in [
                "SET tidemark.await_standby = on",
                "BEGIN",
                f"INSERT INTO bookings VALUES ('A', {id})",
                f"SELECT id FROM slots WHERE port = 'A' LIMIT 1 {clause}",
                "COMMIT",
            ]:
                sql(terminal, step)
        except psycopg2.Error as error:
            words = f"{error.pgcode} {error.diag.message_primary}"
            attempt(terminal, "COMMIT")
        return words, bool(sql(a, f"SELECT 1 FROM bookings WHERE port = 'A' AND id = {id}"))

    control = book(1, "FOR UPDATE")
    if not control[0].startswith("40003") or not control[1]:
        not_staged(f"the control gave {control}")
    words, is_there = book(2, "FOR UPDATE SKIP LOCKED")
    verdict(
        "is committed" in words and not is_there,
        f"the client was told {words!r}, and its booking is {'' if is_there else 'not '}there",
    )
