# `backup --without` lacked a survivor's row that an unfinished reseed had replaced

**How it showed.** In a review of [the fix for part of a reseed](backup_has_part_of_a_reseed.md), which caused it. A group has three members. B grants A a fence, C is cut off, and A inserts a row.
B is then cut off from both, and A's row reaches C. B updates that row, begins to reseed C, and is lost. Once C had written its cache back, `backup --without B` lacked the row, which A had acknowledged.
A still had it, so only the backup was wrong.

**Cause.** C has as many of B's records as A, so the backup may read the group there. It passes over B's version, and C had collected A's version beneath it.
That version is later than C's pins and than B's last update, and earlier than A's last update, so nothing kept it.

**Fix.** While it has a pin, a site notes how far each fellow member's stream has come (`Retention::heard_through`). It keeps the version beneath any of that member's that are beyond this, whoever wrote it.
That is the rule by which the backup passes over versions.

**Test.** `tests/defects/placement/backup_lacks_survivors_row_beneath_reseed.py` fails without the fix. Its staging depends on timing, and it says NOT STAGED if the backup would read at A. `retention.rs` has a unit test of the bound.

**Cost.** During a reseed, a member keeps one more version of each row that it replaces. A site's state has one more optional field, which is set only while it has a pin.
