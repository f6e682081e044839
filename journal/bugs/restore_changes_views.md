# A restored view gave other rows

**How it showed.** After an ADD COLUMN, views with `NATURAL JOIN`, an inner `*` or a name from an outer query gave other rows
after a restore, or were missing.

**Cause.** A view does not see columns that are newer than it is (`View::widths`). The dump had only its text.

**Fix.** The dump says how many columns the view sees of each relation that has grown, as `WITH (tidemark.sees_columns = '2 of
b')`.

**Test.** `tests/defects/backups/restore_changes_views.py`; `crates/tidemark/tests/backup/migrations.rs`.

**Cost.** Backups of earlier releases do not have these numbers, so their views can still change. `restore`
[names those](older_backup_changes_answers.md).
