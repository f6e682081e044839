# A cluster whose folders were once moved to another disk stops saving after a current copy of it has run and saved

**Found by** an independent test of the fixes to backups.

**How it showed.** A cluster whose folder was once moved to another disk never saves again after a rehearsal on a current copy. `restore` gives the copy's rows.

**Cause**, by reading: crates/server/src/backup.rs, `is_copy`: `origin` is never renewed, so a moved folder is a copy for ever, and saver.rs refuses it.

**Fix.** Open; none has been tried. It came with the guard against older copies, which is kept, since without it any older copy saves over the backup in silence. Renewing `origin` at each start would let an older copy save after a restart. Renewing it once the node has gone on from the chain would miss the followers.

**Test.** `tests/defects/backups/moved_cluster_never_saves_after_rehearsal.py`, which is expected to fail.
