# `backup --without` saved half a transaction when a member was heard from again

**How it showed.** B, cut off, changed the first and the last of a group's 100,000 rows in one transaction. The cut healed while `backup --without B` ran. It saved one change and not the other (P113).

**Cause.** The backup's reads do not wait for B. So a write of B's from before the backup's position showed in the pages that were read after it came.

**Fix.** When all is copied, the backup asks again how many records the member has had from those that are away. If that has changed, it starts again.

**Test.** `tests/defects/placement/backup_tears_group_when_member_returns.py`.

**Cost.** `--without` fails, and says why, if it names a group's member whose writes keep arriving.
