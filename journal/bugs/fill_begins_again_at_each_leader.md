# A fill began again at each change of leader

**Found by** an independent test of the operator's jobs on large tables, by reading.

**How it showed.** With a new leader every few seconds, a fill of some megabytes over a thin line had not ended after 16.

**Cause.** Only the leader's memory had its place.

**Fix.** [Bookmarks](../jobs-that-outlast-leaders.md).

**Siblings.** The change feeds that follow the rows, a refill, and a gathering. A fill or a reseed that a lost term had begun waited until the writer's term had passed that; its writer now numbers its chunks above the holder's, after 2 s with a majority.

**Cost.** A key more in each chunk, and in the holder's pings meanwhile. It needs format 13. Bales of receipts are read up to nine times.

**Test.** `tests/defects/limits/fill_begins_again_at_each_leader.py`, `tests/defects/disks/fill_waits_for_lost_term.py`, and `crates/simulator/tests/promises/resuming.rs`.
