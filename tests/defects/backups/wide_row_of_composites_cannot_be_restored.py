"""A row with 50 MB of `bytea` inside composite values is accepted, and no backup can bring it back. In plain columns it comes back.

Class: loss
Promise: docs/backups.md: "A single row may take 72 MiB". docs/limits.md lets a transaction write 64 MiB. From that row on,
  every `backup` exits non-zero, and `restore` leaves the row out.
Cause: `encode` in crates/tidemark/src/commands/load/binary.rs sends each composite value as text, even in its binary form.
  So the row goes as 100 MB of hexadecimal, which is over `ROW_BYTES_MAX`.
Right outcome: the row is refused, or else restored as in the control with plain columns. One that an earlier release has stored
  is restored too: see `crates/value/src/wire/folded.rs`.
With 40 MB the row does come back, and both commands still fail and say that it does not.
"""

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"
BYTES = "convert_to(repeat('x', 25000000), 'UTF8')"


def restored(of, value):
    with cluster(TOML) as (folder, sites), cluster(TOML) as (target, target_sites):
        connection, backup = connect(sites["A"]), f"{folder}/../backup"
        sql(
            connection,
            f"CREATE TYPE scan AS (format text, data bytea); CREATE TABLE bills (id int PRIMARY KEY, front {of}, back {of})",
        )
        if (answer := attempt(connection, f"INSERT INTO bills VALUES (1, {value}, {value})")) == "54000" and of == "scan":
            return answer, "it was refused"
        if answer != 1:
            not_staged(f"the INSERT got {answer}")
        saved, done = tidemark(folder, "backup", backup), tidemark(target, "restore", backup)
        rows = attempt(connect(target_sites["A"]), "SELECT id FROM bills")
        return rows, f"backup exits with {saved.returncode}, and restore with {done.returncode}: {done.stderr.strip()}"


if (control := restored("bytea", "'x'"))[0] != [(1,)]:
    not_staged(f"the control got {control}")
rows, said = restored("scan", f"ROW('tiff', {BYTES})::scan")
verdict(rows not in ("54000", [(1,)]), f"the restored table gives {rows}; {said}")
