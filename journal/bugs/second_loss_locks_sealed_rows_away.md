# After a second loss, nothing could read the first lost site's rows

**How it showed.** B was removed as lost, and C was lost before B's rows had been gathered. A still had its copy of them, and its own writes to a group that B was in. Every read got `55T02`, for good.

**Cause.** `retire` may refuse two losses, and `backup --without` then [saves the survivors' own rows](sealed_rows_stop_backup.md). It never saves what a lost site could write. Such rows can
otherwise be exported from a copy with SQL, but sealed ones were refused to everybody.

**Fix.** After `SET tidemark.use_unaccepted_rows = on`, an administrator's read-only transaction sees a site's sealed copy as it is (`may_salvage` in `core/src/run/mod.rs`). That is outside the serial order.
A site that has no copy, or has emptied it and has yet to be filled, still refuses. So does every write.

**Test.** `tests/defects/placement/second_loss_locks_sealed_rows_away.py`.

**Cost.** None known. The rows must be exported and loaded by hand.
