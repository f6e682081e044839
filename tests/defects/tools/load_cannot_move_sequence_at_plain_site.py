"""With one admin site, `load` refuses for good a file whose ids are in another site's block, after a like file has been loaded.

Class: promise
Promise: docs/loading.md: `load` "moves the table's sequence past" the file's ids; "run one load for each owner's file".
Cause: `pass` (crates/tidemark/src/commands/load/ids.rs:141) skips the admin site once that is past the ids.
The `setval` then falls to B, where it is a change of the schema, which B may not make.
Right outcome: both files load. The ids are those that B and C draw first. The control has no `admin_sites`, which `deploy` demands.
"""

from pathlib import Path

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n"


def errors(toml):
    with cluster(toml) as (folder, sites):
        a, found = connect(sites["A"]), []
        sql(a, "CREATE TABLE bookings (id bigserial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
        sql(a, "ALTER TABLE bookings SET (tidemark.accepts_ids = on)")
        for port, given in ("B", 1073741900), ("C", 1476395100):
            file = Path(folder).parent / f"{port}.csv"
            file.write_text(f"id,port\n{given},{port}\n")
            if (done := tidemark(folder, "load", "bookings", file)).returncode:
                found.append(done.stderr.strip())
        if (off := attempt(a, "ALTER TABLE bookings SET (tidemark.accepts_ids = off)")) != -1:
            found.append(f"turning accepts_ids off got {off}")
        return found


if control := errors(TOML):
    not_staged(f"the control got {control}")
found = errors(TOML + '[settings]\nadmin_sites = ["A"]\n')
verdict(bool(found), f"the errors are {found}")
