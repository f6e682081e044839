# An heir that was reseeded during a handover lacked the earlier feed

**How it showed.** `tests/promises/large_writes.py` ran with nodes that keep 1 MiB of stream. The heir's whole site was killed twice while a live port handed over.
Afterwards the port's feed got `55T04` at the heir, up to a change from that time. A live handover promises the heir the port's feeds (P30, P120).
No row was lost, and the gap was not silent. By default the heir must fall a gibibyte of stream behind, which is also the size limit of the port's feeds.

**Cause.** The fill sent the feeds once. A reseed after that drops the holder's feed of each table that changed meanwhile, as for any holder (X18).
Nothing asked for the feeds again, and the port drops its own at `settled`. [The earlier fix](handover_drops_change_feed.md) noted this, and left it.

**Fix.** When a reseed by the port ends, the heir notes in its replicated state that it lacks the feeds (`core/src/site/new_copies.rs`), and asks for a *refill*: a fill of the feeds alone.
Its chunks name the step and the reseed that they are for. So a new step, another reseed or a new leader at the port starts it again, and a new leader at the heir carries on.

- The change stays at `fill` for the refills of the first two reseeds, so that the port goes on selling. It waits there for no more, since under load they might never stop.
- At `fence` the port is not ready until the heir says that it has the stream up to that step and lacks no feed. The port writes no more by then, so that ends whatever the load.

Only a live handover does this. A holder that is reseeded during an `apply`, even a group's next member, loses the feed as under X18.

**Test.** `tests/defects/placement/reseeded_heir_lacks_feed.py`, and `an_heir_that_is_reseeded_gets_the_whole_feed_whichever_leader_fails`. In that one the heir is cut off at `fill` or at `fence`,
the port writes for as long as it may, and either site's leader crashes at various times.

**Cost.** Every handover's `fence`, in which the port takes no writes, now waits for a ping from the heir. If a refill falls there, it lasts as long as that takes: by reckoning, at least 140 s for a full gibibyte.
That happens after a third reseed, or if the heir has not yet been reseeded when the change leaves `fill`.
The changes that are sent again count twice against the heir's size limit, so a feed that is nearly full may lose its oldest changes early.
A report and a fill's chunk each have one more optional field, and a site's state has two. Across releases, which was not run: an earlier heir lacks the feed as before,
and an heir that is reseeded by an earlier port stays at `fill` until that is upgraded.
