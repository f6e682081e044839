# `retire --backup` loaded values into the wrong column or table

**How it showed.** After the backup, a column was renamed and a new one took its name. The lost port's prices were loaded into the new one. Two tables that had swapped names got each other's rows.
The command said nothing, and exited with 0.

**Cause.** It matched tables and columns by name alone.

**Fix.** A backup records each table's identity, its storage and the places of its columns. Before any row is loaded, `retire` refuses if a table has another's name now, if a column was renamed or dropped,
or if the rows were rewritten (`misfit` in `retire/from_backup.rs`). It names the tables and their files. Added columns are fine.

**Test.** `tests/defects/placement/lost_ports_backup_fills_wrong_columns.py`.

**Cost.** Two optional fields in the manifest. After a rewrite, even a harmless one, the rows must be loaded by hand.

A table that was made anew, and a backup of an earlier release, were [mended later](lost_ports_backup_fills_remade_table.md).
