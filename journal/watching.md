# Watching a cluster without slowing it

**Problem.** Operators need metrics and a live page, and a transaction has a budget of 300 microseconds over all nodes.
The figures here are from a busy, shared machine and a build without release optimisation. Options called reasoned were not built.

**Counting.** prometheus-client's labelled families and its histograms take a lock for each observation. So the front door
counts in plain atomics (two additions for a commit), and the library only writes the text, when asked. Refusals are counted
the same way, because they come fastest when a node can least afford them. Prometheus scraped about 156 series from each of 42
nodes in 2.3 ms on average.

**Hot rows.** Counting in the leader's scheduler would add to the one serial path (reasoned). The apply thread already has
each batch's keys, so a Misra-Gries summary samples them there, and only for ten seconds after the page last asked. The first
version drew 8 writes from a batch. Writes come in large batches at each tide, so one draw stood for many, and voyage 53 turned
up among the hottest rows of a Zipf workload. With 64, the list showed the voyages and pools that it should. One row written 1,000 times a
second from four ports was shown at 977 to 1,043. It counts writes only: a row that is only read makes nobody wait.

**What watching costs.** At 8,000 transactions a second, three alternating pairs of 7 s gave 4.3, 6.0 and 6.7 cores over all
nodes unwatched, and 4.7, 5.8 and 7.3 watched. The machine's drift is larger than the difference, so this only rules out a large
cost. The page's own process took 0.015 of a core. The counters' cost was not measured apart.

**Where the page runs.** On a node, it would die with the node that it is meant to report on, and every node would need a way
to start and kill the others (reasoned). It is a process of its own, and its buttons run `tidemark fault`.

**Logging in.** No login on loopback would let any local user inject faults. A cookie invites forged requests, and one for
localhost goes to every port there. So the key is always needed and travels in a header. It reaches the browser in the
address's fragment, through a private file rather than a command line. `/metrics` needs no credential, so that Prometheus holds
none; it names no row, and a cache keeps strangers from interrupting the core more than twice a second.

**The map.** A cluster file has round trips and no coordinates. Stress majorisation on the round trips gives something close to
a world map for the freight ports. The plan crate draws it once, and the page only colours it, so `plan --svg` cannot differ.

**What real runs corrected.**
- The page said that only the sites which had left a port behind would refuse to read its rows. Five ports above NLRTM
  were refusing too, behind fences that it could no longer lift.
- It said that a full disk at the leader refuses all writes. The leader hands over, and only that node's own clients are refused.
- The first alert rules fired 35 times for one cut-off port, once for each holder and SQLSTATE. They now fire by cause.
- A site of three with one node dead and one restarted has no leader, and `--lost-member` works only if each restarted node
  has it. The runbook says so.
