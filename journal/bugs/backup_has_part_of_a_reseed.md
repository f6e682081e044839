# `backup --without` one member of a group had part of its transactions

**How it showed.** B is cut off for longer than its stream is kept, and makes 20 transfers among a group's rows. After the heal it begins to reseed A, the other member, and is lost.
In `backup --without B` the rows added up to 199,888, and not to 200,000. That broke P113. The group was named as incomplete, and no survivor's write was missing.

**Cause.** A reseed brings rows in the order of their keys, and the backup took all that had come.

**Fix.** While an absent member's reseed is unfinished, the backup passes over those of its versions that its stream has not brought, and takes the versions before them (`core/src/run/unfinished_reseed.rs`).
So it has that member's transactions up to the end of its stream, as if no reseed had begun. [The like attempt for two members](backup_has_part_of_lost_members_transaction.md) failed in two ways, and neither applies:

- It hid whole transactions that had come in the stream. Here the cut is the stream's own end (`Inbox::has_had`), not a mark.
- It hid versions that a survivor had built on. The read rule keeps this site from those of an unfinished reseed. If another member has had more, the backup reads the group there.

No survivor's version is ever passed over. The earlier versions must still be there, and the pin at the writer's mark does not see to that, since an update can come ahead of its mark.
So while a copy is stalled, a site also keeps the versions at each fellow member's last update (`Retention::stream_ends`). No read runs at those positions. In a group of three that [was not enough](backup_lacks_survivors_row_beneath_reseed.md).

**Test.** `tests/defects/placement/backup_has_part_of_a_reseed.py` fails without the fix. It now also wants a survivor's writes in the rows that the reseed has replaced. By hand it passed with the survivor
restarted before the backup. The keeping of versions has a unit test in `retention.rs`, and [a review](../independent-review.md) staged their collection by hand.

**Cost.** The backup lacks the lost member's changes that had come only in that reseed, though it may have acknowledged them. While a copy is stalled, a member of a group keeps up to two more versions of a row for each other member.
A site's state has one more optional field, which is set only while it has a pin.

**What it does not cover.** `retire` keeps all that has come, calls it incomplete and has the operator accept it. A backup that is taken once it has begun shows those same rows, under the same name.
The rows that a change of the schema has written are never passed over, since a table that it has copied has no earlier ones.
