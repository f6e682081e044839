# `restore --table` failed, or left rows out, once an enum had been dropped or changed

**Found by** an independent test of backups and types.

**How it showed.** `42704` after `DROP SCHEMA ... CASCADE`, and rejected rows after `RENAME VALUE`.

**Cause.** The new table had the old types' names, whatever those meant today.

**Fix.** It keeps a live type only if that still reads the saved values alike. Otherwise the column is `text`. We did not use `text` always, since `INSERT ... SELECT` would then need a cast for every enum.

**Siblings.** A composite type that has grown, and a label that was renamed and made again.

**Cost.** None.

**Test.** `tests/defects/recovery/table_cannot_be_restored_once_its_type_changed.py`, and `tests/defects/recovery/rows_are_read_by_other_types.py`.
