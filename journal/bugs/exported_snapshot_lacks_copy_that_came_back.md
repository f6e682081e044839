# A slot's snapshot lacked a copy that was away

**Found by.** An independent test of replication.

**How it showed.** The first copy lacked a port's rows, and the slot went on once the copy was back.

**Cause.** The snapshot was read by the present placement, and the slot compared only its first with its last.

**Fix.** `SET TRANSACTION SNAPSHOT` checks the slot's holdings, and the block then keeps to that plan.

**Siblings.** A copy that comes, and a change between that statement and the first query.

**Cost.** The statement waits for the site's present. A change of any table's copies refuses the snapshot.

**Test.** `tests/defects/consumers/exported_snapshot_lacks_copy_that_came_back.py`.
