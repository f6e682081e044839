# A restore reported success with two rows under one primary key

**How it showed.** A row had moved from D to a group, and came back under D from a backup when D was lost. A backup from before the acceptance had both rows.
`restore` said only that D's rows might be incomplete, and an UPDATE by that id then changed two rows (P82).

**Cause.** Where the owner is outside the primary key, no write compares ids across owners. `retire` does so before it accepts incomplete rows, but `restore` did not.

**Fix.** At its end, `restore` makes the same comparison for each incomplete owner (`moved_rows::find`). It names the rows to delete, and fails.
It deletes nothing itself, since that may cascade, and it does not refuse the backup, which may be the only one. As with all else that a restore lists, the operator must keep applications away until it is mended.

At first `restore --check` called such a backup whole. That broke no promise, since every row does come back, but it foretells all else for which a restore of a sound backup fails.
So it now compares the ids in the files (`doubts::shared_ids`), names each such table, and fails too.

**Test.** `tests/defects/placement/restore_hides_moved_row_that_is_there_twice.py`.

**Cost.** Such a restore reads those owners' ids once more. If a backup has incomplete rows, `--check` reads such tables twice more, and takes eight bytes for each row of one.
