"""`retire --lost` cannot load a saved, acknowledged row that is older than a `NOT VALID` CHECK. It cannot end, and advises giving
the saved writes up.

Class: promise
Promise: docs/lost-port.md: "From the backup come the rows that no other port had a copy of". The schema has not changed since
they were saved, and docs/migrations.md advises `NOT VALID` for a table that several sites write.
Cause: `Machine::check` (crates/sql/src/run/constraints.rs) tries every CHECK on the rows that `Backup::load_table`
(commands/retire/from_backup.rs) sends, valid or not. A restore adds the CHECKs after the rows.
Right outcome: the heir has both rows.
The control has no CHECK.
"""

import time

from _continuous import is_saved, position, said, store
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict


def at_heir(has_check):
    with (
        store() as (_, url),
        cluster(
            f'[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = {{ B = 20, C = 20 }}\nB = {{ C = 20 }}\n[backup]\nto = "{url}"\n',
            "--memory",
            "256",
        ) as (folder, sites),
    ):
        a, c = connect(sites["A"]), connect(sites["C"])
        sql(a, "CREATE TABLE bookings (port text, id integer, teu integer, PRIMARY KEY (port, id))")
        sql(c, "INSERT INTO bookings VALUES ('C', 1, 0), ('C', 2, 2)")
        if has_check:
            sql(c, "ALTER TABLE bookings ADD CHECK (teu > 0) NOT VALID")
        if not is_saved(url, position(c)):
            not_staged("the rows were never saved")
        tidemark(folder, "fault", "kill", "C").check_returncode()
        time.sleep(4)
        done = tidemark(folder, "retire", "C", "--heir", "B", "--lost", "--yes", "--accept", "--timeout", "40")
        return attempt(
            connect(sites["B"]), "SET tidemark.max_lag = 0; SELECT id FROM bookings WHERE port = 'C' ORDER BY id"
        ), said(done).split("error: ")[-1]


control, words = at_heir(False)
if control != [(1,), (2,)]:
    not_staged(f"the control has {control}: {words}")
rows, words = at_heir(True)
verdict(rows != control, f"the heir has {rows}; retire said: {words}")
