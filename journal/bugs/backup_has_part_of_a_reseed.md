# `backup --without` one member of a group can have part of its transactions (open)

**How it shows.** B is cut off for longer than its stream is kept, and makes 20 transfers among a group's rows. After the heal it begins to reseed A, the other member, and is lost.
In `backup --without B` the rows add up to 199,888, and not to 200,000. That breaks P113. The group is named as incomplete, and no survivor's write is missing.

**Cause.** A reseed brings rows in the order of their keys, and the backup takes all that has come, as in [the case of two members](backup_has_part_of_lost_members_transaction.md). `retire` keeps the same rows, and calls them incomplete too.

**What was tried.** No fix was built, for lack of time. The proof for two members does not cover this case, and a whole backup probably exists: no survivor can have built on a reseed that has not ended.
It would hide that member's versions above its last mark, as was tried there, but only during a reseed. That needs the versions at exactly that mark to be kept, which we have not shown. It would also drop the only copy of some acknowledged changes.
Refusing the group is [the earlier bug](backup_leaves_out_group_of_lost_member.md).

**Test.** `tests/defects/placement/backup_has_part_of_a_reseed.py`, expected to fail.
