# A retired port that reached nobody went on giving advisory locks

**Who found it.** An independent reading of the manual's limits.

**How it showed.** A gives the locks, is retired as lost, and is started again while it reaches no survivor. Both it and its heir gave lock 1.

**Cause.** The site that gives the locks needed no other site's word.

**Fix.** A site that has restarted as a whole [takes no writes until it has heard](../whole-restarts.md), and a claim of a lock is a write.

**What is open.** A port that never stopped. To it this is the same as an outage of its partner, until [it reaches any site](retired_port_believes_no_survivor.md). A lease would end it, but would also stop
the sales of every port that is cut off (P46). That trades a failure in an ordinary outage for one that takes a false `--lost`, so it was not built.

**Its revoked logins.** After a restart it still lets a role read that the others have dropped since. Its disks and its silent links are exactly those of a port that restarts during an ordinary cut, and no message reaches it.
Whatever it does, that port does too, and [that port must serve reads](../../docs/failures.md#a-site-that-restarts-as-a-whole) to the roles that it knows. So no rule at the node can refuse the one and serve the other.

**Tests.** `tests/defects/takeover/retired_port_keeps_advisory_lock.py`, and `retired_port_that_never_stopped_goes_on.py`, which is expected to fail.
