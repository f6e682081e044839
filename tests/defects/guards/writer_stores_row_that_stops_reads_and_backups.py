"""Any writer can commit a composite value that can never be read again. Its row can then be neither updated nor deleted, `SELECT
*` of the table fails, and so does every backup.

Class: loss. It gives a variable's two fields 17 MB each, and inserts it. One field of 17 MB inside a nested type does the
same.
Promise: docs/limits.md: "one value" may have 32 MiB, and a statement that passes a limit "gets an error, usually `54000`, and
has no effect". docs/backups.md: a backup has every acknowledged transaction.
Cause: `Record::set_field` (crates/value/src/record.rs) does not check the size, and neither does the write. `Type::revive`
(crates/value/src/user_type.rs) reads a stored value back through `Record::build`, which does.
Right outcome: the insert gets 54000, or the row can be read, backed up and deleted.
The control gives the same value by ROW(...), and is refused.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

LARGE = "repeat('x', 17000000)"

with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites):
    admin = connect(sites["A"])
    sql(admin, "CREATE USER desk PASSWORD 'a long secret' IN ROLE tidemark_writer")
    sql(
        admin,
        "CREATE TYPE papers AS (manifest text, invoice text); CREATE TABLE bookings (id integer PRIMARY KEY, papers papers)",
    )
    desk = connect(sites["A"], user="desk", password="a long secret")
    sql(desk, "INSERT INTO bookings VALUES (1, ROW('a', 'b'))")
    control = (
        attempt(desk, f"INSERT INTO bookings VALUES (2, ROW({LARGE}, {LARGE}))"),
        tidemark(folder, "backup", f"{folder}/../before").returncode,
    )
    if control != ("54000", 0):
        not_staged(f"the control's insert and backup gave {control}")
    inserted = attempt(
        desk,
        f"DO $$ DECLARE p papers; BEGIN p.manifest := {LARGE}; p.invoice := {LARGE}; INSERT INTO bookings VALUES (2, p); END $$",
    )
    read = attempt(admin, "SELECT id, length((papers).manifest) FROM bookings")
    backup = tidemark(folder, "backup", f"{folder}/../after").returncode
    deleted = attempt(admin, "DELETE FROM bookings WHERE id = 2")
    verdict(
        isinstance(read, str) or backup != 0 or isinstance(deleted, str),
        f"the insert gave {'success' if inserted == -1 else inserted}; then the table's read gave {read}, backup exited with {backup}, and DELETE gave {deleted}",
    )
