# A lost `setval` above 2^53 left its site with no values

**How it showed.** In `tests/promises/draws.py`, a block at B set a sequence past 2^53, drew 41 values, and got `40001`. B's next 84 draws got `2200H`.
B was then retired, another such `setval` committed, and C drew the 41 values that the failed block had been shown. No row had one twice.

**Cause.** The values above 2^53 are divided only by the first `setval` that goes there. `Demand::require_own_block` lets a draw use that division before it has committed,
which [an earlier fix](draw_after_far_setval_is_refused.md) wanted. A draw moves the site's counter for good. A rollback keeps the `setval`, but `40001` or the node's death does not.
The counter is then past all the site's blocks. A later division is among the sites of its own time, so it may give those values to another.

**Fix.** A counter that goes above 2^53 remembers where it was. While no committed definition has divided those values, other transactions draw from there,
and leave the far counter to the block. The values that a failed block was shown can still come again, but only after another `setval` to before them, as in PostgreSQL.

Dividing the far values when the sequence is made was rejected on paper: it would not help the sequences that exist, and a backup would have to carry blocks that nobody may use yet.

**Test.** `tests/defects/sql/lost_far_setval_exhausts_site.py`.

**Cost.** None known. A counter that an older release left up there still needs the `setval` repeated.
