# A moved row repeated a version after a second loss

**Found by** an independent test of the core.

**How it showed.** A cut-off port gave a row of version 1 to a group that had lost a member, and showed 2^34 + 1. Its own retirement raised the older row to just that, and a stale compare-and-set won.

**Cause.** Each owner has a floor of its own. A row that moved to a higher one started again just above it.

**Fix.** It starts halfway between two of the versions that later losses could give the row that it leaves (`version_after_move`). A rewrite allows for that.

**Rejected.** Raising each floor above the highest would change how every node works out a placement, and the jump of each feed.

**Cost.** Such a move adds 2^33 more. The surviving row's version differs from the lost one's, but can be lower.

**Test.** `tests/defects/takeover/moved_row_repeats_version_after_second_loss.py`.
