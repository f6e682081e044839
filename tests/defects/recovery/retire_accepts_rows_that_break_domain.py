"""`retire --backup FOLDER --accept` opens rows to writers that break a domain's valid CHECK and NOT NULL, and reports success.
The same rules on the table stop it.

Class: wrong
Promise: docs/lost-port.md: `--accept` "first tries the constraints", and says "nothing is accepted" if rows "break a
constraint". docs/types.md: a domain's new constraint is proved "for every column of that domain".
Cause: the rows are loaded under `tidemark.restoring` (`load_table`, commands/retire/from_backup.rs), where COPY applies no
domain's rules (`Operation::RestoresRows`, crates/sql/src/compile/user_type.rs), and `tidemark.mend_indexes` tries only the
table's own.
Right outcome: no row that writers can use breaks the domain. The command may reject the rows, or refuse to accept them.
The control has the constraints on the table.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict


def rows_open_to_writers(of, rules):
    with cluster("[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n", "--memory", "256") as (
        folder,
        sites,
    ):
        a, c = connect(sites["A"]), connect(sites["C"])
        sql(a, f"CREATE DOMAIN teu AS integer; CREATE TABLE bookings (port text, id integer, size {of}, PRIMARY KEY (port, id))")
        sql(c, "INSERT INTO bookings VALUES ('C', 1, -2), ('C', 2, NULL)")
        tidemark(folder, "backup", f"{folder}/../monday").check_returncode()
        sql(c, "UPDATE bookings SET size = 2 WHERE port = 'C'")
        for rule in rules:
            sql(a, rule)
        tidemark(folder, "fault", "kill", "C").check_returncode()
        time.sleep(4)
        words = ["retire", "C", "--heir", "B", "--lost", "--yes", "--timeout", "40", "--backup", f"{folder}/../monday"]
        tidemark(folder, *words)
        done = tidemark(folder, *words, "--accept")
        b = connect(sites["B"])
        is_open = attempt(b, "DELETE FROM bookings WHERE port = 'C' AND id = 0") == 0
        return done.returncode, sql(b, "SELECT id, size FROM bookings WHERE port = 'C' ORDER BY id") if is_open else []


control = rows_open_to_writers(
    "integer", ["ALTER TABLE bookings ADD CHECK (size > 0)", "ALTER TABLE bookings ALTER size SET NOT NULL"]
)
if control[1]:
    not_staged(f"the control gave {control}")
code, rows = rows_open_to_writers("teu", ["ALTER DOMAIN teu ADD CHECK (VALUE > 0)", "ALTER DOMAIN teu SET NOT NULL"])
verdict(
    bool(rows),
    f"retire --accept exited with {code}, and writers have {rows} in a NOT NULL domain of positive numbers; the control gave {control}",
)
