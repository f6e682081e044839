# One full disk kept a restarted site down

**How it showed.** After a power cut, a site of three took no write until one node's disk had room again.

**Cause.** RocksDB must write to open, and the node waited for that before it opened any port. The census needs every member's
report.

**Fix.** With no room, the store is opened for reading and refuses writes as any full store does. So the node reports its log,
votes, and shows in `status` as full. Once there is room it restarts itself.

**Test.** `tests/defects/disks/one_full_disk_keeps_restarted_site_down.py`.

**Cost.** None known. A node that has no room to make an empty folder still waits before it opens its ports.
