"""Beside ten inserts a second, a migration that adds a column, fills it and then indexes a text column gets `40001` at every try.

There is no fault, and the table has a few dozen rows. On d35c3701 it commits by its second try.

Class: promise
Promise: docs/guarantees.md: "Without faults, a block commits by its third try", and docs/migrations.md: "CREATE INDEX on an existing
table returns at once".
Cause: on a table of several sites `fit_first_rows` (crates/sql/src/ddl/index.rs) has the statement wait for a validation, for about half
a second. That outlasts any lease, and the block then runs again at the verdicts' position (`Validating::resume`,
crates/session/src/transaction/states.rs), where the UPDATE has another count.
Right outcome: it commits by its third try, as in the control, whose index is on an integer.
"""

import itertools
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def book():
    terminal = connect(sites["A"])
    for number in itertools.count():
        if is_over.wait(0.1):
            return
        attempt(terminal, f"INSERT INTO bookings VALUES ('A', {number}, 'dry', 1)")


def migrate(column, indexed):
    """Returns how each of up to eight tries ended."""
    steps = [
        "BEGIN",
        f"ALTER TABLE bookings ADD {column} int",
        f"UPDATE bookings SET {column} = boxes WHERE port = 'A'",
        f"CREATE INDEX ON bookings ({indexed})",
        "COMMIT",
    ]
    tries = []
    while len(tries) < 8 and "committed" not in tries:
        answers = [attempt(migration, step) for step in steps]
        tries.append(next((it for it in answers if isinstance(it, str)), "committed"))
    return tries


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 40 }\n") as (folder, sites):
    migration, is_over = connect(sites["A"]), threading.Event()
    sql(migration, "CREATE TABLE bookings (port text, id int, note text, boxes int, PRIMARY KEY (port, id))")
    (thread := threading.Thread(target=book, daemon=True)).start()
    time.sleep(1)
    control, seen = migrate("weight", "boxes"), migrate("volume", "note")
    is_over.set()
    thread.join()
if "committed" not in control[:3]:
    not_staged(f"the control's tries were {control}")
verdict("committed" not in seen[:3], f"the tries were {seen}, and in the control {control}")
