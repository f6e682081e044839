# An older copy of a cluster saves over the real one's backup, once its log has been trimmed and it restarts

**Found by** an independent test of the fixes to backups.

**How it showed.** An older copy is refused at first, but saves over the real cluster's backup once its log is trimmed and it restarts.

**Cause**, by reading: crates/archive/src/saver.rs, `take_office`: `forked_chain` is only in memory, and is found only while the log has the chain's last entry.

**Fix.** A copy notes on its disk where its log ended when it was copied. A chain that goes beyond that is not its own until it has [seen it grow by its entries](moved_cluster_never_saves_after_rehearsal.md).
That replaces `forked_chain`. Keeping the refusal on disk would have missed a copy that trims its log before it first reaches the store.

**Test.** `tests/defects/backups/older_copy_saves_after_trim_and_restart.py`.
