"""`restore` opens 32 tables in one change of the schema. If their definitions pass 16 MiB together, it never ends, and all stay closed.

Class: promise
Promise: docs/backups.md: `backup` fails "If something would not come back as it is", and a restore that stops "resumes".
  docs/limits.md allows 16 MiB of schema in a transaction. Each of these tables has 0.6 MB, in a CHECK with a list of codes.
Cause: `Rebuild::open_to_writers` in crates/tidemark/src/commands/backup/schema.rs alters `TABLES_OPENED_AT_ONCE` tables together, which
  writes each whole definition again. It does not halve on `54000`, and the rehearsal of `backup` leaves that step out.
Right outcome: the tables can be read, as in the control with one table.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"
CODES = ", ".join(f"'{k:020000}'" for k in range(30))


def restored(tables):
    with cluster(TOML) as (folder, sites), cluster(TOML) as (target, target_sites):
        connection, backup = connect(sites["A"]), f"{folder}/../backup"
        for k in range(tables):
            sql(
                connection,
                f"CREATE TABLE t{k} (id int PRIMARY KEY, code text CHECK (code IN ({CODES}))); INSERT INTO t{k} VALUES (1)",
            )
        if (done := tidemark(folder, "backup", backup)).returncode:
            not_staged(f"the backup warned of it: {done.stderr}")
        if (done := tidemark(target, "restore", backup)).returncode:
            done = tidemark(target, "restore", backup)
        return attempt(connect(target_sites["A"]), "SELECT id FROM t0"), done.stderr.strip()


if (control := restored(1))[0] != [(1,)]:
    not_staged(f"the control got {control}")
rows, said = restored(32)
verdict(rows != [(1,)], f"after the restore, t0 gives {rows}. The last run said: {said}")
