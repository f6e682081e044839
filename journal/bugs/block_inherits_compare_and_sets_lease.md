# Just after its connection has lost a compare-and-set, a block can change nothing, on a row whose replacement another site had answered

**Found by** an independent test of the fixes to freshness.

**How it showed.** On a connection whose compare-and-set has lost, a block's write changes nothing, as it misses a reopening that was answered before its BEGIN. No fault.

**Cause**, by reading: after a lost compare-and-set, the connection's next read takes a lease for the next transaction. If that is a block,
`Leases::clock_stopped_at` (crates/core/src/leader/commit/leases.rs) dates its confirmation from that earlier read, and `Currency::blocker` lets it pass.

**Fix.** The session knows whether its place was taken before the transaction began, and gives it up before it asks for a confirmation (`session/src/runner.rs`).
Only leaving the lease unnamed would have had the confirmation wait for a clock that this lease stops.

**The same mistake elsewhere**, by reading: a COMMIT said that its lease was inherited only if the read before it had succeeded. It now goes by the same flag.

**Cost.** Such a block waits for its site's clock, as any other does, and goes on without the lease.

**Test.** `tests/defects/core/block_inherits_compare_and_sets_lease.py`: 8 of 8 blocks were wrong before, and none after.
