# A backup of a4fe59d could give other answers once it was restored

**How it showed.** `restore` exited 0. A view with an inner `*`, `NATURAL` or a name from an outer query then saw a column that was added after
it was made, and gave other rows. And a `"char"` beyond ASCII sorted before the letters.

**Cause.** That release did not write down which columns a view sees, so no restore can know ([restore_changes_views](restore_changes_views.md)):
the same backup comes of making the view before the column and after it. Such a `"char"` is now refused, but a restore lets it in so as to lose no
row ([char_beyond_ascii_sorts_wrongly](char_beyond_ascii_sorts_wrongly.md)).

**Fix.** `restore` and `restore --check` make the schema in memory, and compile each view with ever fewer of the last columns of each of its
relations (`sql/src/dump/a4fe59d/views.rs`). If its meaning changes before a column that it names goes missing, they name the view and the column.
They also look through the `"char"` columns. Everything is restored, and the command then fails with that list.

**Test.** `tests/defects/backups/older_backup_changes_answers.py`, and `older_backup_hides_its_guesses.py` beside it for which views are named.

**Cost.** Such a view or value is named, not mended. The test is cautious: it also names a view whose columns are all older than it, or whose inner `*` does
no harm, except in `EXISTS`. A table with a `"char"` column is read once more.
