# Two blocks of one site locked a row, and both committed

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** One had a plain lock on a group's row and was forwarded, as it wrote a home table. Neither changed the row.

**Cause.** A plain lock went with its block, and each leader knows only [its own ended locks](../ended-locks.md).

**Fix.** A forwarded block's locks [end at its client's site too](../ended-locks.md#forwarded-transactions), before its COMMIT is sent on. It begins with format 13.

**Siblings.** Copies of another owner's rows, two blocks that go to different owners, claims, `LOCK TABLE`, and a forwarded transaction that comes in one piece.

**Cost.** A forwarded transaction that locks rows takes one more commit at its own site, or two if it locks more with its COMMIT. A forwarded claimant gets `40001` after a change of its own site's leader.

**Test.** `tests/defects/consumers/two_blocks_of_one_site_lock_one_row.py` and `forwarded_lock_is_unknown_at_its_own_site.py`.
