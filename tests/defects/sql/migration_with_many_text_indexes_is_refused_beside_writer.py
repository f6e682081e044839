"""At a single site, a migration that makes many indexes on text gets `57014` at every try beside one light writer, and holds that writer
up for a second. d35c3701 commits it in under a second.

Class: promise
Promise: docs/migrations.md: "CREATE INDEX on an existing table returns at once". It does not list it among the statements that read rows
themselves and may get `57014`.
Cause: for a table that only this site writes, `fit_first_rows` (crates/sql/src/ddl/index.rs) scans 16,384 rows for each index, in the
transaction itself and again at COMMIT. There is no bound for all its indexes together, as `READ_BYTES_MAX` is for proofs, so the
COMMIT is a long read that conflicts with every write to those rows.
Right outcome: it commits, as in the control, whose indexes are on integers.
"""

import random
import threading

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TABLES, COLUMNS, ROWS = 8, 10, 17_000


def write():
    terminal = connect(sites["A"])
    while not is_over.wait(0.02):
        attempt(terminal, f"UPDATE t0 SET boxes = boxes + 1 WHERE id = {random.randint(1, ROWS)}")


def migrate(kind):
    """Returns how each of up to three tries ended."""
    indexes = [f"CREATE INDEX ON t{table} ({kind}{column})" for table in range(TABLES) for column in range(COLUMNS)]
    tries = []
    while len(tries) < 3 and "committed" not in tries:
        answers = [attempt(migration, step) for step in ["BEGIN", *indexes, "COMMIT"]]
        tries.append(next((it for it in answers if isinstance(it, str)), "committed"))
    return tries


with cluster("[sites]\nA = 1\n") as (_, sites):
    migration, is_over = connect(sites["A"]), threading.Event()
    columns = ", ".join(f"note{at} text DEFAULT 'dry', number{at} int DEFAULT 1" for at in range(COLUMNS))
    for table in range(TABLES):
        sql(migration, f"CREATE TABLE t{table} (id int PRIMARY KEY, boxes int DEFAULT 0, {columns})")
        sql(migration, f"INSERT INTO t{table} (id) SELECT generate_series(1, {ROWS})")
    (thread := threading.Thread(target=write, daemon=True)).start()
    seen, control = migrate("note"), migrate("number")
    is_over.set()
    thread.join()
if "committed" not in control:
    not_staged(f"the control's tries were {control}")
verdict("committed" not in seen, f"the tries were {seen}, and in the control {control}")
