# A check began again at each change of leader

**Found by** an independent test of the operator's jobs on large tables, by reading.

**How it showed.** With a new leader every 9 s, a check of 100 MB gave up after five, with no row compared.

**Cause.** Only the leader's memory had its place.

**Fix.** [Bookmarks](../jobs-that-outlast-leaders.md). The command gives up only after five leaders in a row have got no further.

**Siblings.** A check of 200 groups had gone from under a second to 35 s, since only eight ran at once. Now 256 do, and share the same eight steps of rows, and a question does not time out while its node answers earlier ones. A thousand groups take 0.8 s.

**Cost.** A pass in the background begins again if its leader is followed by one of the other release.

**Test.** `tests/defects/limits/check_begins_again_at_each_leader.py`, and `crates/simulator/tests/promises/resuming.rs`.
