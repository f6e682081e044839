# A holder that was removed while it ran booked on a row that had been replaced

**Who found it.** An independent reading of the manual's limits, after [seed 910000024](../checking-scope-and-freshness.md).

**How it showed.** In the simulator, a running holder was removed as lost. Its writer answered a replan at once, and the holder then committed a booking on the old row.
On real processes the port would have to turn up just as `retire --lost` ends its 3 s of listening.

**Cause.** The writer stopped waiting for the holder as it adopted the removal, while its last assurance still had up to a second to run.

**Fix.** A writer gives no more assurances to a holder whose removal it has heard of, and takes that step only once the last has ended (`Contacts::stop_assuring`).

**Cost.** Up to a second, if the port is still heard or the writer's leader is that new.

**What has no fix.** The port's own rows and its eager copies need no word from anyone, since a port that is cut off must go on (P46). It cannot tell its removal from an outage.

**Test.** `a_holder_that_is_removed_while_it_runs_misses_no_answered_replan` in the simulator.
