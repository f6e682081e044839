# One unreadable sector stopped a node at every start

**How it showed.** A node of three with a bad sector in a table file stopped, and was never rebuilt from its site.

**Cause.** An I/O error from RocksDB always counted as a failed disk, although the scrubber and the log take a failed read for
damage.

**Fix.** EIO or EBADMSG from a read of the store, or of the identity file, is damage (`store/src/error.rs`). A failed write or
sync still stops the node.

**Test.** `tests/defects/disks/bad_sector_stops_node_for_good.py`.

**Cost.** None known.
