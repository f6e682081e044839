# A reseed began again at each change of leader

**Found by** an independent test of the operator's jobs on large tables, by reading.

**How it showed.** With a new leader every few seconds, a reseed of some megabytes over a thin line had not ended after 16.

**Cause.** Only the leader's memory had its place.

**Fix.** [Bookmarks](../jobs-that-outlast-leaders.md).

**Siblings.** The reseed of a holder that has gone back, and its roll.

**Cost.** A key more in each chunk, and in the holder's pings meanwhile. It needs format 13. Bales of receipts are read up to nine times.

**Test.** `tests/defects/limits/reseed_begins_again_at_each_leader.py`, `tests/defects/disks/reseed_of_old_disk_begins_again_at_each_leader.py`, and `crates/simulator/tests/promises/resuming.rs`.
