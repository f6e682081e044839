# A large JDBC batch with a bad value hung

**Found by** an independent test of the clients.

**How it showed.** The driver and the node both blocked in a write. No timeout or cancel ended that, and the block kept its locks.

**Cause.** The node tells JDBC that rows are small, so that the driver does not cut a request in two. That is safe only while answers wait for the Sync, and after an error they did not.

**Fix.** After an error in a pipeline, JDBC's messages are skipped up to its Sync before anything is answered.

**Siblings.** Other drivers are told the true sizes, and some wait for an error without a Sync, so they are answered at once.

**Cost.** None.

**Test.** `tests/defects/limits/jdbc_batch_with_bad_value_hangs.py`.
