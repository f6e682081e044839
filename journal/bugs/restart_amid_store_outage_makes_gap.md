# A restart while the store is down makes a gap

**Found by** an independent test of the operator's tools.

**How it showed.** After `apply` had added `[backup]`, a node restarted in an outage of the store. A sale from that outage could not be restored.

**Cause.** A starting node held its log only if its own file had `[backup]`. Otherwise that waited for the saver's first step, which waited for the store.

**Fix.** Every node holds its log from its start, and lets go once the plan in force is known to have no backup.

**Cost.** A node with no backup keeps up to `--log-kept-mib` of log until it serves.

**Test.** `tests/defects/backups/restart_amid_store_outage_makes_gap.py`.
