# `retire --backup` loaded tables that it did not recognise

**How it showed.** A table was dropped and made anew after the backup, and got the old table's rows. With a backup that has no identities, as those of `a4fe59d` have none, two tables that had swapped names got each other's rows.

**Cause.** Where [the identities](lost_ports_backup_fills_wrong_columns.md) did not match any table, it compared only the names of the columns.

**Fix.** It refuses such a table before any row is loaded, unless `--other-cluster` gives the operator's word that the names mean the same.

**Test.** `tests/defects/placement/lost_ports_backup_fills_remade_table.py`.

**Cost.** A backup of `a4fe59d` needs that option for `retire`. `restore` is as it was.
