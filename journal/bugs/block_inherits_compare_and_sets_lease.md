# Just after its connection has lost a compare-and-set, a block can change nothing, on a row whose replacement another site had answered

**Found by** an independent test of the fixes to freshness.

**How it showed.** On a connection whose compare-and-set has lost, a block's write changes nothing, as it misses a reopening that was answered before its BEGIN. No fault.

**Cause**, by reading: after a lost compare-and-set, the connection's next read takes a lease for the next transaction. If that is a block,
`Leases::clock_stopped_at` (crates/core/src/leader/commit/leases.rs) dates its confirmation from that earlier read, and `Currency::blocker` lets it pass.

**Fix.** Open; none has been tried. The lease should know whether it was taken for this transaction.

**Test.** `tests/defects/core/block_inherits_compare_and_sets_lease.py`, which is expected to fail.
