"""A large table that only one site writes cannot be given a CHECK or NOT NULL while it gets even ten writes a second: each try
computes for seconds and gets `57014`.

That is every table with a plain integer key, once reading it takes over a second. No row breaks the constraint, no timeout is
set, and there is no fault.

Class: promise
Promise: docs/migrations.md, "these statements wait until every site has checked its own rows, on tables of any size". "The
wait is ended only by `statement_timeout`, a cancel request, a lost site (`55T01`), or 10 s in which a site cannot build its
part", and "Reads and writes go on meanwhile".
Cause: `proof::prove` (crates/sql/src/ddl/proof.rs) uses a validation in steps only if other sites may write the table. If
`hold_if_here`, it scans every row inside the ALTER's own transaction. Any write to the table conflicts with that, and a run of
over a second is not given the site (core/src/leader/commit/long.rs), so it is refused after two runs.
Right outcome: both statements succeed beside the writes, as their likes do in the control, when nobody writes.
"""

import contextlib
import random
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

ROWS, STEP = 5_000_000, 250_000


def book():
    with contextlib.closing(connect(site)) as terminal:
        while not done.wait(0.1):
            attempt(terminal, f"UPDATE bookings SET weight = weight + 1 WHERE id = {random.randrange(ROWS)}")


def alter(*changes):
    seen = []
    for change in changes:
        began = time.monotonic()
        answer = attempt(connection, f"ALTER TABLE bookings {change}")
        seen.append(("made" if answer == -1 else answer, round(time.monotonic() - began, 1)))
    return seen


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    site, done = sites["A"], threading.Event()
    connection = connect(site)
    sql(connection, "CREATE TABLE bookings (id int PRIMARY KEY, reference text, customer int, weight int)")
    for first in range(0, ROWS, STEP):
        sql(
            connection,
            f"INSERT INTO bookings SELECT g, 'B' || g, g % 1000, 1 FROM generate_series({first}, {first + STEP - 1}) g",
        )
    control = alter("ADD CHECK (reference ~ '^[A-Z][0-9]+$')", "ALTER customer SET NOT NULL")
    if not all(answer == "made" for answer, _ in control):
        not_staged(f"the control got {control}")
    writer = threading.Thread(target=book)
    writer.start()
    seen = alter("ADD CHECK (reference ~ '^B[0-9]+$')", "ALTER reference SET NOT NULL")
    done.set()
    writer.join()
    verdict(
        any(answer != "made" for answer, _ in seen),
        f"ADD CHECK and SET NOT NULL gave (answer, seconds) {seen} beside ten writes a second, and {control} with none",
    )
