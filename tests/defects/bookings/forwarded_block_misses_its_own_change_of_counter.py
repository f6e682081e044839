"""Under `tidemark.counters`, a forwarded block is shown its first number again after it has changed it, and its COMMIT then
stores a wrong one.

It is alone in the cluster. It reads 50, writes 51 and is shown 50, also by RETURNING. It writes 52, COMMIT succeeds, and 53 is
stored: a slot that does not exist. A block that takes one and then ten gets `40001` with no rival. At the owner itself both
are right.

Class: wrong
Promise: docs/counters.md: "A query shows a recent number, and the same one throughout its transaction, apart from its own
changes. That holds in `RETURNING`, sums and functions too." docs/guarantees.md: "So no slot is sold twice, and no update is
lost." docs/forwarding.md: "Nothing changes in the SQL", and of a busy row, "Send a function there, or use counters."
Cause: `Machine::can_write` (crates/sql/src/run/counters.rs) asks about `access.site()`, not `writing_site()`. So a rehearsal
takes the row that it writes for a copy, and `copied_number` repeats the number that it first showed. The owner's replay
(`own_number`) finds 51 where 50 was shown, takes the block's own change for another's, and adds it to every later assignment.
Right outcome: the block is shown 50 and then 51, and 52 is stored, as in the controls.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[copies.sailings]
A = ["B"]
[accepts_writes]
A = ["B"]
"""


def give_back_two(site, voyage, has_counters):
    """What the block was shown, how it ended, and what is stored."""
    connection, row = connect(sites[site]), f"WHERE port = 'A' AND voyage = {voyage}"
    if has_counters:
        sql(connection, "SET tidemark.counters = 'sailings.free'")
    sql(connection, "BEGIN")
    free = sql(connection, f"SELECT free FROM sailings {row}")[0][0]
    sql(connection, f"UPDATE sailings SET free = {free + 1} {row}")
    again = sql(connection, f"SELECT free FROM sailings {row}")[0][0]
    sql(connection, f"UPDATE sailings SET free = {free + 2} {row}")
    ending = attempt(connection, "COMMIT")
    stored = sql(owner, f"UPDATE sailings SET free = free {row} RETURNING free")[0][0]
    return dict(shown=[free, again], commit="done" if ending == -1 else ending, stored=stored)


with cluster(TOML, "--memory", "256") as (folder, sites):
    owner = connect(sites["A"])
    sql(owner, "CREATE TABLE sailings (port text, voyage int, free int CHECK (free >= 0), PRIMARY KEY (port, voyage))")
    sql(owner, "INSERT INTO sailings SELECT 'A', n, 50 FROM generate_series(1, 3) n")
    time.sleep(1)
    right = dict(shown=[50, 51], commit="done", stored=52)
    controls = [give_back_two("A", 1, True), give_back_two("B", 2, False)]
    if controls != [right, right]:
        not_staged(f"at the owner, and forwarded without counters: {controls}")
    seen = give_back_two("B", 3, True)
    verdict(seen != right, f"the controls gave {right}, and the forwarded block under counters {seen}")
