"""`retire --backup FOLDER` loads a lost port's rows under the labels that they had at the backup, so after a label was renamed
and its name used again, cancelled bookings come back as live ones.

Class: wrong
Promise: docs/lost-port.md: if "the schema has changed since the backup" the command refuses with "these tables may have
changed". docs/types.md: "`ADD VALUE` and `RENAME VALUE` touch no row", so no booking here was ever written after the backup.
Cause: `Backup::misfit` (commands/retire/from_backup.rs) compares only a table's identity, shape and column names. The folder
has labels as text, and COPY reads them by today's enum.
Right outcome: the heir has the label that the port showed last, or the command refuses to load the table.
The control renames nothing.
"""

import time

from _continuous import said
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict


def at_port_and_heir(migrations):
    with cluster("[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n", "--memory", "256") as (
        folder,
        sites,
    ):
        a, c, query = (
            connect(sites["A"]),
            connect(sites["C"]),
            "SET tidemark.max_lag = 0; SELECT id, stage::text FROM bookings WHERE port = 'C' ORDER BY id",
        )
        sql(
            a,
            "CREATE TYPE stage AS ENUM ('held', 'booked'); CREATE TABLE bookings (port text, id integer, stage stage, PRIMARY KEY (port, id))",
        )
        sql(c, "INSERT INTO bookings VALUES ('C', 1, 'held'), ('C', 2, 'booked')")
        tidemark(folder, "backup", f"{folder}/../monday").check_returncode()
        for migration in migrations:
            sql(a, migration)
        before = sql(c, query)
        tidemark(folder, "fault", "kill", "C").check_returncode()
        time.sleep(4)
        words = ["retire", "C", "--heir", "B", "--lost", "--yes", "--timeout", "40", "--backup", f"{folder}/../monday"]
        tidemark(folder, *words)
        done = tidemark(folder, *words, "--accept")
        return before, attempt(connect(sites["B"]), query), done


before, after, done = at_port_and_heir([])
if before != after:
    not_staged(f"the control has {after}: {said(done)}")
before, after, done = at_port_and_heir(
    ["ALTER TYPE stage RENAME VALUE 'held' TO 'cancelled'", "ALTER TYPE stage ADD VALUE 'held'"]
)
is_refused = done.returncode != 0 and (isinstance(after, str) or set(after) <= set(before))
verdict(
    after != before and not is_refused, f"the port had {before}, and its heir has {after}; retire exited with {done.returncode}"
)
