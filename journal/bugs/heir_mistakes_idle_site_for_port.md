# An heir took an idle site for the port that was handing over to it

**How it showed.** In the simulator, during a review of [the refill](reseeded_heir_lacks_feed.md). X has handed over to B, and has not been removed, as when `retire` is interrupted between its two changes.
B then hands over to A, and X has the lower id. There were two effects.

- If B was lost after it had sent all its rows, A dropped those that had no other copy. They were lost, although [operating.md](../../docs/operating.md) says that the heir keeps them.
- If A was reseeded, it did not ask for B's feeds again, and a consumer got `55T04`.

By its code, `tidemark retire` allows such a second handover. A later review ran it on real processes, with the fix.

**Cause.** X's rows pass to A along with B's. `Placement::predecessor_of` named the first owner of passing rows that is still a site, which was X.

**Fix.** It names only a site that itself stops writing in this change.

**Test.** `crates/simulator/tests/promises/idle_sites.rs` has one for each effect. Both fail without the fix.

**Cost.** None. No format or message changes.
