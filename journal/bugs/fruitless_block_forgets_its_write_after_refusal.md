# A block forgets its write when it goes on from a savepoint

**Found by** an independent attempt to break [an earlier fix](fruitless_block_commits_under_used_id.md).

**How it showed.** A block was told "sold out" and committed at a cut-off node, while another attempt under its id had sold the seat. A later statement had been refused or had timed out under a savepoint.

**Cause.** Such a block goes on as its spare, which was copied field by field. `has_tried_to_write` was newer than that list. `await_standby` had been lost in the same way before.

**Fix.** `update_spare` takes the transaction apart by a pattern with no `..`, so a new field does not compile until it is placed. That found seven more that were dropped, among them the early answers and the latest `max_lag`.
A statement that is lost with its run counts as a write, since nobody knows what it would have done.

**Cost.** A block with an id that is not READ ONLY, and has lost a read in that way, cannot commit at a node that is cut off.

**Test.** `tests/defects/sessions/fruitless_block_forgets_its_write_after_refusal.py`.
