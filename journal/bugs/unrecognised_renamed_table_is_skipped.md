# `retire --backup` left out a renamed table that it could not recognise

**How it showed.** A table had another name than in the backup, and another identity. `retire --backup --accept` loaded none of its rows, and exited 0.
Every table has another identity than in a backup of `a4fe59d` or of another cluster, and so has one that has been rewritten.

**Cause.** [A renamed table](lost_ports_backup_skips_renamed_table.md) was found only by its identity. Otherwise it was taken to have been dropped.

**Fix.** If some table without a copy is not recognised, each table of the backup that has such an owner's rows must be there, by identity or by name.
Otherwise the command loads the rest, names the table, and accepts nothing (`require_none_renamed`).

**Test.** `tests/defects/placement/unrecognised_renamed_table_is_skipped.py`.

**Cost.** It also stops if one table has really been dropped and another made. The operator then goes on without `--backup`.
