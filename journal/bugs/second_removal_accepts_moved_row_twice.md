# A second run of `retire` accepted a row that was there twice

**How it showed.** A row had moved from D to a group, and came back under D from a backup. C was lost before that was accepted, so [its removal accepted it](loss_before_acceptance_leaves_no_way_out.md).
`retire C` named the row and stopped. Run again, it succeeded, and left two rows with one primary key. A run that was cut short after the removal never named it.

**Cause.** Only the command's memory said that the removal had accepted D's rows.

**Fix.** Before each acceptance, `retire` compares the ids of every owner that has been lost before, which the placement remembers (`Losses::with_earlier`). It does so too if the second site has left nothing incomplete.

**Test.** `tests/defects/placement/second_removal_accepts_moved_row_twice.py`.

**Cost.** Each later loss reads those owners' ids again. Writers can use the first site's rows from the second removal on, so before such a row is named.
Refusing the removal instead could leave no way out: the other row may be the second lost site's, and a deletion may cascade to its rows.
