# LOCK TABLE let a writer in, and committed

**Found by** an independent test of consumers.

**How it showed.** A block exported a table under `ACCESS EXCLUSIVE` and committed, although an INSERT that was acknowledged meanwhile was missing.

**Cause.** A block that writes nothing commits at its snapshot, and `LOCK TABLE` did not change that.

**Fix.** A lock whose mode conflicts with writers has the block replayed at COMMIT, as `FOR UPDATE` does.

**Siblings.** The modes from `SHARE` up, also in a `READ ONLY` block or a function.

**Cost.** Such a block commits at the leader, and so can read only the copies that a write can.

**Test.** The script of this name, and `a_table_lock_that_keeps_writers_out_has_its_reads_checked` in `tests/sessions/claims.rs`.
