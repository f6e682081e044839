# Two blocks of one site lock a group's row, and both commit

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** One had a plain lock and was forwarded, as it wrote a home table. Neither changed the row.

**Cause.** A plain lock goes with its block, and each leader knows only [its own ended locks](../ended-locks.md).

**Still open.** No fix has been tried. Keeping plain locks to one member, as claims are, would refuse forwarded blocks that work today. d35c3701 had no rule of one winner at all.

**Test.** `tests/defects/consumers/two_blocks_of_one_site_lock_one_row.py`, expected to fail.
