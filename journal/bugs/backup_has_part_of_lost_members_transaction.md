# `backup --without` two members of a group can have part of a transaction

**How it shows.** B moves 10 between two rows of a group, and only C hears of it. C then changes another column of one of them, which A does hear. B and C are lost.
The backup has 90 and 100, where there were 100 and 100, or 90 and 110. Its restore succeeded, and writers used those rows. That broke P113's "no part of one that it lacks". The group is named as incomplete, as P114 asks, and no survivor's write is missing.

**Cause.** Each member's writes come in a stream of their own, and carry whole rows. The backup takes all that has come. It used to have [part of a reseed](backup_has_part_of_a_reseed.md) too, which is fixed.

**What was tried.**

- *Reading the group at the last position where the copy is complete*, as an ordinary read does. That gives 100 and 100 here. But in a run where a survivor wrote after the loss, the other survivor's read lacked that acknowledged write. That is worse.
- *Leaving the group out, or refusing*, is [the earlier bug](backup_leaves_out_group_of_lost_member.md), which loses all the survivors' writes.
- *Hiding only the absent members' versions above that position.* It was built in `Run::committed_page`: with two members away, a scan took an older version wherever one of theirs was above `complete_through`.
  It passes the script, and was undone, since it makes both other cases below worse.

| on real processes | as it is | with those versions hidden |
| --- | --- | --- |
| The script. | 90 and 100 | 100 and 100, without C's acknowledged write |
| C is killed. B goes on, and makes 50 transfers that all reach A. Then B is killed. | all 50, and nothing is torn | none of the 50, though they were acknowledged and nobody else has them |
| A survivor builds on the rows, as below. They should add up to 300. | 100, 105, 105 | 100, 100, 105, which also tears C's transaction |

**No backup can be right in general.** This was staged with three rows of 100, the order A, C, B, and a round trip of 600 ms between A and B.

1. B moves 10 from row 1 to row 2, and is killed when only C has heard of it.
2. C moves 5 from row 2 to row 3. That reaches A, as rows of 105 and 105. C is killed.
3. A changes a note in row 3, and tells its client that the row has 105. B's fence covers only rows 1 and 2, so both rules allow it.

The backup must have A's write, which is all of row 3, and so has part of C's transaction. It must then have the rest of that, which is row 2, and so has part of B's. It must then have B's row 1.
But no survivor has that: had B written any other value there, every byte at A would be the same. So it either lacks a survivor's acknowledged write, or has part of a transaction.

**Where no survivor has built on the rows,** as in the script, a backup without any part exists. But it lacks a write that C acknowledged and that survives only there, so one half of P113 gives way to the other.
Leaving out just the transactions that follow a missing version was not built. It would take their version numbers from the feed, which is kept for an hour, and a second snapshot for the earlier rows. On busy rows it
could still discard most of what a member wrote after the first loss. The backup keeps all that was acknowledged and can be had, and names the group.

**What would prevent it** is outside the backup. Each member would pass on the others' updates ahead of its own, so that A never has C's without B's. That is a new protocol, which sends each update once for every member. It was not tried.

**Fix.** The backup stays as it is. Its restore names the group, fails, and [keeps writers from the rows until they are accepted](../accepting-restored-rows.md). P113 now says so.

**Test.** `tidemark/tests/backup/torn_groups.rs`, and `tests/defects/placement/backup_has_part_of_lost_members_transaction.py`. The script asked for rows that add up, which can only be had by
dropping C's acknowledged write. It now stages the same fault, and asks for that write, the failure and the refusals.
