"""A cursor that is far into a large table gets `57014` and loses its transaction if its client pauses once for 20 s, however few
rows it then fetches.

Class: promise
Promise: docs/drivers.md: the rest of a cursor "is streamed: computed as you fetch it, at the block's position, and with no
limit of size", and docs/plans.md:   "To page through a large table, use a cursor or a fetch size." The manual says that a late
fetch "passes over the earlier rows again", but not that it fails.
Cause: `Stream::more` in crates/session/src/stream.rs. A waiting run ends after 20 s (`WAIT_MAX` in
crates/front/src/coroutine.rs), and the new one does not seek
  to where that had got, but computes every earlier row again. All that is one `run_in_background`, which has the 30 s of one
fetch. So from about 35 million
  of freight's `slots` on, one slow batch at an export's target, or a consumer's back pressure, ends the export, and it must
begin again at its first row.
Right outcome: the fetch gives the next rows.
To load it quickly, the table is wide and not long. The controls are the same pause near the start, and the same fetch with no
pause.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

STEP, PAUSE, FETCH = 100_000, 22, "MOVE 5000 IN c"


def timed(connection, text):
    began = time.monotonic()
    return attempt(connection, text), round(time.monotonic() - began, 1)


def fill(connection, table, rows):
    sql(connection, f"CREATE TABLE {table} (port text, id integer, PRIMARY KEY (port, id))")
    for first in range(0, rows, STEP):
        sql(connection, f"INSERT INTO {table} SELECT 'A', g FROM generate_series({first}, {first + STEP - 1}) g")
    sql(connection, f"ALTER TABLE {table} " + ", ".join(f"ADD c{i} integer" for i in range(400)))
    sql(connection, "BEGIN")
    sql(connection, f"DECLARE c NO SCROLL CURSOR FOR SELECT * FROM {table} WHERE port = 'A'")


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    a = connect(sites["A"])
    fill(a, "small", 4 * STEP)
    sql(a, f"MOVE {3 * STEP} IN c")
    time.sleep(PAUSE)
    early, seconds = timed(a, FETCH)
    if early != 5000:
        not_staged(f"near the start, the fetch after a pause gives {early}")
    if seconds < 0.5:
        verdict(False, "a fetch after a pause does not go through the earlier rows")
    sql(a, "COMMIT")
    rows = min(int(45 * 3 / seconds) + 1, 100) * STEP
    fill(a, "large", rows)
    for _ in range(rows // STEP - 1):
        sql(a, f"MOVE {STEP} IN c")
    control = timed(a, FETCH)
    if control[0] != 5000:
        not_staged(f"with no pause the fetch gives {control}")
    time.sleep(PAUSE)
    late = timed(a, FETCH)
    verdict(
        late[0] != 5000,
        f"as (rows or error, seconds), a fetch at row {rows - STEP} gave {late} after a pause of {PAUSE} s, and {control} with none. "
        f"At row {3 * STEP} it gave {(early, seconds)} after that pause",
    )
