# One hung disk stopped a site of three

**Found by** an independent test of the manual's admitted limits.

**How it showed.** S stops gracefully, and the leader K keeps its final state. K crashes. S starts, its disk then hangs, and K starts. The two sound nodes waited for that disk.

**Cause.** S took its stop back only [once K's successor needed that](one_full_disk_stops_site.md), and a hung disk can no longer do it.

**Fix.** S takes the stop back as soon as it has met any process but its keeper. It keeps the keeper's name in memory, so K can still vouch for this process, though for no later one.
The rule for K's successor is unchanged: it waits until the deletion is durable, so no write is at more risk than before.

Taking it back at every start would leave no window. But a start that reaches nobody, as with a wrong certificate, would then use up a stop that the manual promises beside a dead node.

**What is left.** The disk hangs between S's start and its first meeting, usually some milliseconds. Its disk then cannot differ from that of a node which never started, and [one dead node and one crashed](../what-no-design-survives.md) stop any site of three.

**Siblings.** [A store that hangs](hung_store_refuses_plain_reads.md), and [one that is slow to read](slow_reads_hold_up_leaders_thread.md).

**Cost.** One deletion and one sync of a folder after a graceful restart. If S meets only the third node, which then dies, and S restarts again before K has heard of it, S needs both others, as after a crash.

**Test.** The script of this name, and `a_stop_is_withdrawn_before_the_disk_can_hang_and_still_counts_for_the_process_that_withdrew_it`.
