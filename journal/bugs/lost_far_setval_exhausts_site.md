# A lost `setval` above 2^53 leaves its site with no values

**Open.** It is in d723344f too.

**How it showed.** In `tests/promises/draws.py`, a block at B set a sequence past 2^53, drew 41 values, and got `40001`. B's next 84 draws got `2200H`.
B was then retired, another such `setval` committed, and C drew the 41 values that the failed block had been shown. No row had one twice.

**Cause.** The values above 2^53 are divided only by the first `setval` that goes there. `Demand::require_own_block` lets a draw use that division before it has committed,
which [an earlier fix](draw_after_far_setval_is_refused.md) wanted. A draw moves the site's counter for good. A rollback keeps the `setval`, but `40001` or the node's death does not.
The counter is then past all the site's blocks. A later division is among the sites of its own time, so it may give those values to another.

**The way on.** Repeat the `setval` by itself, before any site joins or leaves.

**Why it is not fixed.** Refusing the draw brings the earlier bug back. The likely cure is to commit the division before the first draw from it, or to make it when the sequence is created.
Neither has been tried.

**Test.** `tests/defects/sql/lost_far_setval_exhausts_site.py`, which is expected to fail. `draws` meets it now and then.
