# The shape of the core

These choices were made by reasoning, before anything ran. Where a later measurement or bug bears on one, it says so.

**Answers travel in the log.** A follower must learn what became of a request even if the leader dies. With a reply message,
every failover would leave its requests unknown (`40003`). With the answer in the entry, a follower that applies a later
term without seeing it knows that the request never ran, and sends it again. It also has the rows before it answers, so
a connection reads its own writes for free. The cost is some tens of bytes of log a transaction.

**Relays keep nothing.** The paper's interior sites store and forward. That makes each one's disk part of every path, and
its queue a thing to bound. Here only the writer keeps its stream. A relay passes a packet on from memory, and a holder that
misses one says so and gets it again. Going around a relay is then only a change of address. The cost is that a holder catches up from the
writer, however far away it is.

**One numbering for all holders.** A stream for each pair of sites would be simpler, but NLRTM would store each update
eleven times, and no two holders could share a packet.

**The restart rule wraps raft-rs instead of changing its membership.** Rejoining as a learner under a new id needs two
changes of membership for every restart, and cannot be done at all when a majority restarts. Instead every message names
the run of its sender and receiver, and a node that is not yet vouched for is simply not shown Raft's messages.

**The state is saved once a second, not with every batch.** Applying an entry twice does no harm, so a restart replays from
the last save. The state includes every open fence, and the baseline has hundreds.

**The change feed is numbered when it is read.** Counting at each holder as the fragment becomes complete would need a
buffer for each group. Each writer's changes are counted apart instead, and a reader finds its place by bisection. That puts
some tens of seeks on a rare read, and nothing on the booking.

**A reseed sends what changed, without a snapshot.** Sending whole ranges, and deleting what they lack, is wrong for a group whose
source has not heard from a third member. So the writer keeps its deletions until every holder has them, and sends its own
versions since the holder fell off. The holder then has a gap in its history. That gap was the source of three of the
[simulator's](simulator.md) bugs.

**Long transactions run optimistically first.** Running them alone would be simpler, but then one client's endless function
stops a site. Running them only optimistically would let a hot row starve them.

**Pins belong to the core.** At first each driver kept its long readers' versions, and the server's way of doing it was out
of the simulator's sight. Now a short read checks afterwards that its position is still kept, and a long one pins it.

## Not built

- *Fences that bound a counter,* so that `free > 0` needs no wait. A booking also reads four berth plans exactly, and the hottest
  of those changes several times in every round trip. So more bookings would be local, but the p99 would not move.
- *A clock for each table.* Plans never read sailings, so they could be ordered ahead of the bookings that read them. Together with the
  above, that would make nearly every booking local, at the cost of slower plans. It is the most promising next step.
