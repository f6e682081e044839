# `retire --backup` left out a table that had been renamed

**How it showed.** A table was renamed after the backup. `retire --yes --accept --backup` said that its rows were lost "but for a --backup", accepted that, and exited 0.

**Cause.** Only a table with a name that the backup had was looked for in it.

**Fix.** Every table that has no copy is looked for by its identity too. The command then stops and says what the table is now called, as it does for [other changes](lost_ports_backup_fills_wrong_columns.md).

**Test.** `tests/defects/placement/lost_ports_backup_skips_renamed_table.py`.

**Cost.** The table must have its earlier name while it is loaded. The preview still calls its rows lost. A backup of `a4fe59d` has no identities, which is [dealt with apart](unrecognised_renamed_table_is_skipped.md).
