# Dropping one copy spoilt a row of another

**How it showed.** `--reshape` seed 950010733, at `a3a61551`: a holder read a row whose value began with the start of another table's row. The owner's row was right.

**Cause.** A value that is longer than a piece travels in parts, and the next block has its end. A writer picks each holder's pieces as it sends them, by the placement of that moment.
It settled a change that dropped a copy when the holder had been sent only the first parts of such a value. The next block to come was of another table, and the holder put those parts before its first value.

**Fix.** A block takes only the parts of its own fragment (`LargeUpdate::new`).

**Test.** `a_value_that_is_cut_short_with_its_copy_does_not_spoil_the_next_tables_row` in `simulator/tests/promises/dropped_copies.rs`.

**Cost.** None. The fix does not mend a row that has already been stored like that.
