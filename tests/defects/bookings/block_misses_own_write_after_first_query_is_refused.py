"""A block misses its own connection's acknowledged write, with no WARNING and no fault, if its first query was refused or timed
out under a savepoint.

Savepoints around each statement are what psql's ON_ERROR_ROLLBACK, JDBC's autosave and nested ORM transactions send.

Class: wrong
Promise: docs/guarantees.md: "A connection's positions never go back, so it reads its own writes. The exception keeps reads
going: if a copy has stalled, or the node has lost its site's majority, a read answers from an older prefix with a WARNING."
Cause: crates/session/src/transaction/nested.rs, `update_spare`. `begin_calls` (session/execution.rs) makes the spare before
`Transaction::execute` has put the connection's newest position into `demands.read.previous`, and the spare's
`Interactive::new` copies that request with `previous` still at its minimum. `Snapshot::require` later replaces all of the
request but `previous`. So the snapshot goes back to a copy's mark where it should wait, and sees no cause to warn.
Right outcome: each block shows the booking that its connection has just been told is saved, as the control's do, whose first
query succeeds.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """[sites]
A = 3
B = 3
[links]
A = { B = 100 }
[report_copies.rates]
B = ["A"]
"""
FIRST = {
    "control": "SELECT 1",
    "timed out": "SET LOCAL statement_timeout = 5; SELECT count(*) FROM generate_series(1, 100000000)",
    "refused": "SELECT count(*) FROM bookings WHERE port = 'B'",
}
TRIES = 10

with cluster(TOML, "--memory", "256") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(
        a,
        "CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id)); CREATE TABLE rates (port text, id int, price int, PRIMARY KEY (port, id))",
    )
    sql(b, "INSERT INTO rates VALUES ('B', 1, 10)")
    time.sleep(2)
    missed, codes, id = dict.fromkeys(FIRST, 0), {}, 0
    for name, first in list(FIRST.items()) * TRIES:
        id += 1
        sql(a, f"INSERT INTO bookings VALUES ('A', {id})")
        del a.notices[:]
        sql(a, "BEGIN")
        sql(a, "SAVEPOINT s")
        codes[name] = attempt(a, first)
        sql(a, "ROLLBACK TO s")
        rows = attempt(
            a,
            f"SELECT (SELECT price FROM rates WHERE port = 'B' AND id = 1), (SELECT count(*) FROM bookings WHERE port = 'A' AND id = {id})",
        )
        ended = attempt(a, "COMMIT")
        missed[name] += rows == [(10, 0)] and ended == -1 and not a.notices
    if not all(isinstance(codes[name], str) for name in ("timed out", "refused")):
        not_staged(f"the first queries got {codes}")
    verdict(
        any(missed.values()),
        f"of {TRIES} blocks each, so many committed without their connection's booking and with no WARNING: {missed}; first queries got {codes}",
    )
