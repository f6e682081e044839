# `backup --without` left out a group that had a surviving member

**How it showed.** Two ports were lost at once, so `retire` refused, and the way out was a backup. It had none of the rows of a group with a lost member, not even those that the survivors had written.

**Cause.** A backup reads at one position, and a member's copy is never complete there while another member is away.

**Fix.** The backup names the sites that are away (`tidemark.without_sites`, for administrators only). A member then reads the group at the backup's position by the usual rule, but does not wait for those sites' marks and fences.
So it has all that the surviving members have written. It is read at the member that has had most of the absent ones' records. With one such site, that copy also has whatever any member has read.
With two, [some of their writes may be missing although later ones are there](backup_has_part_of_lost_members_transaction.md). If one is heard from again, [the backup starts again](backup_tears_group_when_member_returns.md). The group is always named as incomplete.
Sealed rows are saved too, [once the survivors' writes have come](backup_lacks_survivors_write_to_sealed_group.md). A member whose copy is still being filled is not asked.

**Test.** `tests/defects/placement/backup_leaves_out_group_of_lost_member.py`, which also restores the backup. It was also tried with transfers going on at all three members, and the lost one first, second and third in the order.
All nine backups had every write that a survivor had acknowledged, and the right total.

**Cost.** Such a backup now needs the surviving members to hear each other. As after any incomplete rows, a restore makes the foreign keys `NOT VALID`.
There is one more setting, and one more kind of record in `tidemark.schema_state`. The backup's format is the same.
