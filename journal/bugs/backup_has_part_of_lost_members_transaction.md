# `backup --without` two members of a group can have part of a transaction (open)

**How it shows.** B moves 10 between two rows of a group, and only C hears of it. C then changes another column of one of them, which A does hear. B and C are lost.
The backup has 90 and 100, where there were 100 and 100, or 90 and 110. That breaks P113's "no part of one that it lacks". The group is named as incomplete, as P114 asks, and no survivor's write is missing.

**Cause.** Each member's writes come in a stream of their own, and carry whole rows. The backup takes all that has come. By the same token it could have part of a reseed that an absent member had begun; that was not staged.

**What was tried.**

- *Reading the group at the last position where the copy is complete*, as an ordinary read does. That gives 100 and 100 here. But in a run where a survivor wrote after the loss, the other survivor's read lacked that acknowledged write. That is worse.
- *Leaving the group out, or refusing*, is [the earlier bug](backup_leaves_out_group_of_lost_member.md), which loses all the survivors' writes.

**What is left to try.** Hide only the absent members' versions above that position. That needs a read that picks versions by their writer. It is not enough if each of two survivors has built on a write that the other lacks: their copies would have to be merged.

**Test.** `tests/defects/placement/backup_has_part_of_lost_members_transaction.py`, expected to fail.
