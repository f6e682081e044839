"""After ADD COLUMN, pg_dump of the whole database fails over a view that has no `*` and no NATURAL JOIN.

The view names `status` without its table, and the other table of its join then gains a `status` too. The view goes on giving the
right rows. But pg_dump gets 0A000, with the hint "CREATE OR REPLACE it with no * and no NATURAL JOIN", which it has not got. The
control adds a column of another name. The script needs pg_dump 15, as PG_DUMP or on the PATH.

Class: promise
Promise: docs/moving.md names only this exception: "A view gets `0A000` if a NATURAL JOIN or a `*` in a subquery would now take in
columns that were added after it. Replace it with one that names its columns."
Cause: crates/sql/src/system/qualified.rs: `view` writes schemas into the stored text, but no table before a column, and
`is_outgrown` refuses every text that would now be read otherwise.
Right outcome: the dump succeeds, with `b.status` in the view, as PostgreSQL's does. Failing that, the manual and the hint name this case and the column.
"""

import os
import subprocess

from defaults import attempt, cluster, connect, failed, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE sailings (voyage integer PRIMARY KEY, vessel text);
CREATE TABLE bookings (id integer PRIMARY KEY, voyage integer, status text);
INSERT INTO sailings VALUES (1, 'Tern');
INSERT INTO bookings VALUES (1, 1, 'open');
CREATE VIEW manifest AS SELECT id, vessel, status FROM bookings b JOIN sailings s ON s.voyage = b.voyage;
"""


def dump_after_adding(column):
    with cluster("[sites]\nA = 1\n") as (_, sites):
        a = connect(sites["A"])
        sql(a, SCHEMA)
        sql(a, f"ALTER TABLE sailings ADD COLUMN {column} text")
        if attempt(a, "SELECT * FROM manifest") != [(1, "Tern", "open")]:
            not_staged("the view itself has changed")
        return subprocess.run(
            [os.environ.get("PG_DUMP", "pg_dump"), "--no-owner", sites["A"]["dsn"]], capture_output=True, text=True
        )


control, namesake = dump_after_adding("remark"), dump_after_adding("status")
if control.returncode:
    failed(control.stderr)
verdict(
    namesake.returncode != 0,
    f"pg_dump exits {namesake.returncode} ({' '.join(namesake.stderr.splitlines()[:2])}); the control exits 0",
)
