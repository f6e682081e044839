# A backup of a4fe59d can give other answers once it is restored

**Still open.** The views in a backup of this release do not change.

**How it shows.** `restore` exits 0. A view with an inner `*`, `NATURAL` or a name from an outer query then sees a column that was added after
it was made, and gives other rows. And a `"char"` beyond ASCII sorts before the letters.

**Cause.** That release did not write down which columns a view sees, so no restore can know ([restore_changes_views](restore_changes_views.md)).
Such a `"char"` is now refused, but a restore lets it in so as to lose no row ([char_beyond_ascii_sorts_wrongly](char_beyond_ascii_sorts_wrongly.md)).

**What it would take.** `restore` could name every view that might have changed, and fail. That was not tried. Until then, compare those views in both clusters.

**Test.** `tests/defects/backups/older_backup_changes_answers.py`, which is expected to fail.
