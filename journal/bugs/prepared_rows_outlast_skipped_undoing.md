# A holder that missed an undoing waited for good for the outcome of prepared rows

**How it showed.** At `e5d60b41`, in seed 501712036 with `--reshape` a change of placement never left the Fence stage. In seed 501804070 it ended, but one site's writes could never again read a group's rows.

**Cause.** A change of placement gave the holder a new copy, and the writer told it of rows that a change of the schema had prepared there. The writer then undid the first change, and sent the outcome to the
holders that were left. The holder never heard of the undoing, and went straight on to a later change that added the same copy. [An earlier fix](prepared_rows_outlast_dropped_copy.md) forgets such rows only at a site that adopts the undoing.

**Fix.** At the Clear stage a site forgets prepared rows that are all in its new copies (`Frontier::adopt`). By then it has the writer's stream from before the change.
If they are still undecided, their writer cannot go on to Fill, so nobody reads the copy before they are.

**Test.** `prepared_rows_of_a_new_copy_are_cleared_with_it` in `core/src/site/frontier.rs`. Both seeds pass at that commit with the fix.

**Cost.** None known.
