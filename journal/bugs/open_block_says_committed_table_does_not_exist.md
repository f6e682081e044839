# An open block was told that a committed table does not exist

**How it showed.** Airflow's `db migrate` makes tables on one connection, and reads them in an open block on another. It got `42P01`, which no client retries.

**Cause.** A block reads the schema at its snapshot. PostgreSQL looks names up in the newest one, at every isolation level.

**Fix.** After a missing name, the node gets a moment to reach the present, as it does for a lone statement. If the schema has changed since the
snapshot, the block runs again on a newer one (`transaction/local.rs`). Reading old rows under a new schema would have no place in the serial order.

**Cost.** A missing name in a block costs that moment and a replay. If other DDL has committed and an earlier answer has changed, it gets `40001`, even if the name is still missing.

**Test.** `tests/defects/sessions/open_block_says_committed_table_does_not_exist.py`. On `9dc97aed`, 30 of its 42 cases differ.
