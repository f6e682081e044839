# An older copy of a cluster saves over the real one's backup, once its log has been trimmed and it restarts

**Found by** an independent test of the fixes to backups.

**How it showed.** An older copy is refused at first, but saves over the real cluster's backup once its log is trimmed and it restarts.

**Cause**, by reading: crates/archive/src/saver.rs, `take_office`: `forked_chain` is only in memory, and is found only while the log has the chain's last entry.

**Fix.** Open; none has been tried. The folder should keep the chain at which it was refused.

**Test.** `tests/defects/backups/older_copy_saves_after_trim_and_restart.py`, which is expected to fail.
