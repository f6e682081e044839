"""In a cluster that was restored from a folder, `retire --backup THAT_FOLDER --other-cluster` still loads a lost port's rows under
their old labels. After a label was renamed and its name used again, cancelled bookings come back as live ones.

Class: wrong
Promise: docs/lost-port.md: the command refuses if "a label of an enum has been renamed". `--other-cluster` is what it asks for
here, and of enums that says only "if an enum has only gained labels since a folder of format 12". This folder is of format 13.
Cause: `Backup::relabelled` (crates/tidemark/src/commands/retire/from_backup.rs) gives `None` unless the table has the same identity,
so tables that are matched by name are not compared at all, although the two schemas show that the labels differ.
Right outcome: the heir has the label that the port showed last, or the command refuses to load the table.
The control renames nothing.
"""

import time

from _continuous import said
from _takeover import fault, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TWO = "[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n", "--memory", "256"
READ = "SET tidemark.max_lag = 0; SELECT id, stage::text FROM bookings WHERE port = 'B' ORDER BY id"


def at_port_and_heir(migrations):
    with cluster(*TWO) as (folder, sites):
        tidemark(folder, "restore", saved).check_returncode()
        for migration in migrations:
            sql(connect(sites["A"]), migration)
        before = patiently(sites["B"], READ)
        fault(folder, "kill", "B"), time.sleep(4)
        done = tidemark(folder, "retire", "B", "--heir", "A", "--lost", "--yes", "--accept", "--backup", saved, "--other-cluster")
        return before, None if done.returncode else patiently(sites["A"], READ), said(done)[-200:]


with cluster(*TWO) as (first, sites):
    sql(connect(sites["A"]), "CREATE TYPE stage AS ENUM ('held', 'booked')")
    sql(connect(sites["A"]), "CREATE TABLE bookings (port text, id integer, stage stage, PRIMARY KEY (port, id))")
    patiently(sites["B"], "INSERT INTO bookings VALUES ('B', 1, 'held'), ('B', 2, 'booked')")
    tidemark(first, "backup", saved := f"{first}/../monday").check_returncode()
    if (control := at_port_and_heir([]))[0] != control[1]:
        not_staged(f"the control gave {control}")
    before, after, _ = at_port_and_heir(
        ["ALTER TYPE stage RENAME VALUE 'held' TO 'cancelled'", "ALTER TYPE stage ADD VALUE 'held'"]
    )
verdict(after not in (None, before), f"the port had {before}, and its heir has {after}")
