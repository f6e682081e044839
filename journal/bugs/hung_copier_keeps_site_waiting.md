# A node whose log hung while it caught up could keep its site waiting

**How it showed.** In the simulator, in two ways. A restarted node's log hung while it copied entries, which their leader then lost. Or a node's log hung just as it
took a snapshot, and the others came back on older disks. Either way it had the best log, and nobody was elected until its disk answered.

**Cause.** After a census only the best log can win. A restarted node became a voter, and so stood, only once it had synced that log. And no node
[stood without a sync](bad_disk_beside_restart_keeps_site_waiting.md) while a snapshot's write was under way.

**Fix.** A node with a stuck log may stand if the census lets it vote for a log such as its own (`may_stand` in `consensus/src/ready.rs`). It is still no voter, and
answers nothing, until it has synced. A snapshot is no obstacle any more: it holds only committed entries, and is noted as synced when its write ends.

**Test.** `a_node_that_hangs_while_it_copies_the_best_log_leads_when_nobody_else_has_that` and `a_node_whose_log_hangs_as_it_takes_a_snapshot_leads_when_nobody_else_has_that`.

**Cost.** None. The site still waits for about 3 s and two elections.
