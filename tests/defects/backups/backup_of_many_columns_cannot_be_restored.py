"""With about 180,000 columns in all, `backup` and `restore --check` call a backup whole, and `restore` can never load a row of it.

Class: loss
Promise: docs/backups.md: "Only the disk bounds its size", and `backup` fails "If something would not come back as it is".
  docs/limits.md has no limit on tables or columns in all. These tables are wide only for speed.
Cause: `Destination::ask` in crates/tidemark/src/commands/load/destination.rs reads `pg_constraint` before each table's first batch.
  `Inspector::rows` (crates/sql/src/system/mod.rs) charges 1,500 bytes for every column of every table, so that gets `54000` once
  the restore has made all the tables. The rehearsal of `backup` loads no rows, so it does not notice. `load`,
  `restore --table` and `retire --lost` fail in the same way.
Right outcome: the rows come back, as in the control with one such table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"
COLUMNS = ", ".join(f"c{k} int" for k in range(1000))


def restored(tables):
    with cluster(TOML) as (folder, sites), cluster(TOML) as (target, target_sites):
        connection, backup = connect(sites["A"]), f"{folder}/../backup"
        sql(connection, "CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id)); INSERT INTO bookings VALUES ('A', 1)")
        for k in range(tables):
            sql(connection, f"CREATE TABLE t{k} (id int PRIMARY KEY, {COLUMNS})")
        if (done := tidemark(folder, "backup", backup)).returncode:
            not_staged(f"backup warned of it: {done.stderr}")
        done = tidemark(target, "restore", backup)
        return attempt(connect(target_sites["A"]), "SELECT * FROM bookings"), done.stderr.strip()


if (control := restored(1))[0] != [("A", 1)]:
    not_staged(f"the control got {control}")
rows, said = restored(185)
verdict(rows != [("A", 1)], f"after the restore, bookings gives {rows}. It said: {said}")
