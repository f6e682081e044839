# A leader was taken for hung while its store flushed a long value

**How it showed.** On a machine at a load of 110, the hostile clients' test saw an election during "update of many bytes" in one run of three. Sending its three rows of 30 MB over and over, beside small writes,
gave two elections in 14 rounds, and in another run six. The logs showed that they were handovers, and the flight recorder that the leader's store had spent a second over one batch.

**Cause.** A leader hands over when its store is 0.8 s behind another member's. [A long value earns it more time](long_value_silences_node.md), but that ended with the first later batch to be written.
Most batches need only memory, so that was at once. The work for the long value comes later, when its pieces and its page of the feed are written back and flushed. Timing each write to RocksDB showed
batches waiting up to 2.3 s for room in the cache, and empty writes up to 2.1 s for RocksDB. Members do that work at different moments, so a healthy leader looked hung.

**Fix.** The allowance for a long value lasts until its batch has been flushed (`Stall`, in `core/src/storage/mod.rs`). So that a quiet site does not keep it for ever, 8 MB of such values call for a flush.
We first tried keeping small batches out of RocksDB during a write-back. That removed only one of the waits, the elections went on, and it was dropped.

**Test.** `a_leader_whose_store_is_slow_keeps_its_office_only_until_a_long_value_has_been_flushed`, in the simulator, fails without the fix. Two unit tests cover `Stall`.
The first trial was repeated for 40 rounds with both builds side by side, each site on two cores of a busy machine. The old one had four elections and refused 46 small writes, and the new one had none of either.

**Cost.** While long values keep coming, a store that really hangs is noticed up to 4 s later, and once they have stopped, up to 0.5 s later. Such a site flushes more often. Writes still wait for the store,
and a machine that is starved for longer than the allowance still changes its leader. No format or protocol changes.
