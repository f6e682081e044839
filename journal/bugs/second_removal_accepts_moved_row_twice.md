# A second run of `retire` accepted a row that was there twice

**How it showed.** A row had moved from D to a group, and came back under D from a backup. C was lost before that was accepted, so [its removal accepted it](loss_before_acceptance_leaves_no_way_out.md).
`retire C` named the row and stopped. Run again, it succeeded, and left two rows with one primary key. A run that was cut short after the removal never named it.

**Cause.** Only the command's memory said that the removal had accepted D's rows.

**Fix.** Before each acceptance, `retire` compares the ids of all that an earlier loss has left unaccepted, which the placement remembers (`Loss::earlier`). It does so too if the second site has left nothing incomplete.

**Test.** `tests/defects/placement/second_removal_accepts_moved_row_twice.py`.

**Cost.** None beyond [that of keeping the rows closed](second_removal_opens_moved_row_to_writers.md).
