# A copy saves over the backup of a stopped cluster

Class: loss

**Found by:** a reading of the continuous backups.

**How it showed:** An older copy of a cluster's folder ran while the real one was stopped. `restore` then gave the copy's rows.

**Cause:** A log that did not go on from a resting chain was always taken for a gap.

**Fix:** A data folder notes its own inode and time of birth in the file `origin`, so a copy knows that it is one. It saves nothing if the chain has entries that its log never had. Refusing every such log was rejected: after a rehearsal on a current copy, the real cluster would never save again.

**Cost:** A copy that has all that was saved is just what a cluster is after a move to new disks, so it saves. The real one begins a new chain when it is back, and its last point can be restored for as long as `keep` says. A clone of a whole disk does not know that it is a copy.

**Test:** `copy_saves_over_backup_of_stopped_cluster.py`.
