# An heir refused its own requests while it indexed a lost port's

**Found by** an independent test of request ids, before any release had [bales](../receipts-in-bales.md).

**How it showed.** During `retire --lost`, the healthy heir gave `55T02` to every new request with an id, also on its own rows, until it had unbaled the lost port's
receipts. For a day's ids that would be minutes. A node that had been down during `apply` did the same when it was back, and said that a site had been lost.

**Cause.** The heir seeks each id among the lost port's from the removal on. The wait for the index was at the Fill of the gathering, which is the next change, and
it covered only the leader's store. A look-up was refused with over 64 KiB of bales.

**Fix.**

- `retire` has every surviving node unbale what it will look up after the removal, and asks for the removal only then (`retire/preparing.rs`, `View::unbale_for_loss`).
  The node works that out from the placement that would follow, so it covers groups, forwarding, and what the lost port had itself inherited.
- No look-up is refused. It searches the bales that are left by their columns, and moves to a background thread like any long run (`core/src/run/baled.rs`).

Leaving the lost port's ids unsought until the gathering would have been simpler. But a repeat that came meanwhile, and wrote the heir's own rows, would have run again.

**Siblings.**

- Fill waits for every member in reach, where it waited for the leader. That covers a handover, a new member of a group, and `accepts_writes`.
- A node that starts without the index, or with a snapshot that lacks it, builds it before it serves, if another member has it. Such a leader hands over (`core/src/node/indexing.rs`).
- A store flushes once it has unbaled, so that a crash does not bring the bales back.

**Cost.** The lost port is removed later by the time of the indexing, which the gathering no longer takes. A node that was down is away for that time too.
Requests with an id are slow, in proportion to the bales, where no member has the index: as when a port's only node is restarted with a new `accepts_writes`. So they are at a
node that was cut off during the change and goes on without a restart.

**Test.** `heir_refuses_own_requests_while_it_unbales`, `restarted_node_refuses_requests_while_it_unbales`, and the simulator's `hot_sessions::receipts`.
