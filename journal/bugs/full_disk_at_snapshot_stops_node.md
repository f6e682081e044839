# A disk that filled as a snapshot was opened stopped its node

**How it showed.** The node exited with "stopping; check the disk", and did not come back when there was room.

**Cause.** Any error after the snapshot's folder had been renamed into place counted as a failed disk.

**Fix.** With no room, the new store is opened for reading, as at a start (`open_store` in `store/src/folder.rs`). The node keeps its vote,
and restarts itself once there is room.

**Test.** `tests/defects/disks/full_disk_at_snapshot_stops_node.py`.

**Cost.** None known.
