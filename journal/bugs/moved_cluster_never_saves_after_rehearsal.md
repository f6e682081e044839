# A cluster whose folders were once moved to another disk stops saving after a current copy of it has run and saved

**Found by** an independent test of the fixes to backups.

**How it showed.** A cluster whose folder was once moved to another disk never saves again after a rehearsal on a current copy. `restore` gives the copy's rows.

**Cause**, by reading: crates/server/src/backup.rs, `is_copy`: `origin` is never renewed, so a moved folder is a copy for ever, and saver.rs refuses it.

**Fix.** A copy notes in `origin` the chain that it has seen grow by its own entries, as leader or as follower, and may replace only that one (`archive/src/origin.rs`). The moved cluster has
noted the chain that the rehearsal went on with, and begins another. The rehearsal's folder has not noted that one, and is refused from then on.

Rejected: to call a folder the original once it has saved, since the rehearsal's would then be one too; and to count generations of copies, since a site's nodes may have been moved a different number of times.

**Cost.** A follower needs two looks at `head`, or up to 10 s, to note a chain. A moved cluster is still refused, and says so, if the rehearsal had a gap and so began a chain of its own.

**Test.** `tests/defects/backups/moved_cluster_never_saves_after_rehearsal.py`, and a unit test in `origin.rs`.
