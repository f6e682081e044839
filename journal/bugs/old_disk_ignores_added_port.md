# A site on old disks ignored a port that had been added since

**Who found it.** An independent test of the operator's tools.

**How it showed.** A's only disk was from before B was added as its standby. A sold a slot again, and ran on beside B.

**Cause.** A node dropped all messages from a site that its log's placement lacked, even if its cluster file had it.

**Fix.** It calls the neighbours that only its later file has, and waits for their pings before it serves. No site gets past `announce` until all have logged that step. So one that has,
and knows this site's stream, shows that the log has gone back, and the site stops.

**Cost.** A site that restarts with the file of a change that has yet to begin waits up to 0.9 s and five round trips for the new port. [The case of an old file too](old_disk_and_file_ignore_added_port.md) was fixed later.

**Test.** `tests/defects/disks/old_disk_ignores_added_port.py`.
