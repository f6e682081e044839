# Installing a row of 30 MB could cost a leader its office

**How it showed.** The hostile clients' test once saw an election during "update of many bytes", at a load of 150 on 32 cores. The election itself was not reproduced. But with three nodes and seven busy loops on one core, three such rows at once
gave turns of the core thread of up to 777 ms, and a `55T01`. An election takes 400 to 800 ms of silence.

**Cause.** A long value travels in pieces, but the core thread of every member joined them, and then encoded the value again for the change feed, in one turn and for up to three rows. By `perf` that was half of all that the thread did.
There is a second way: the store took up to 1.2 s over such a batch, and a leader hands over when its store is 0.8 s behind another member's.

**Fix.** The batch carries the parts, and the thread that writes it joins them (`LongValue`, in `core/src/disk.rs`). And a store is allowed a second more for each 16 MB of such values, and 4 s at most, before it counts as hung.
In the same trial the flight recorder then blamed no stall on the core thread, and every row committed. That is one run of each build.

**Test.** `a_long_value_is_handed_on_in_its_parts`, `a_value_that_is_joined_later_gives_the_same_batch_and_feed` and `a_stall_is_excused_for_a_long_value_until_that_has_been_flushed`. They test the parts of the fix. No test stages the election,
since that takes a starved machine.

**Cost.** A store that hangs at just such a batch is noticed up to 4 s later. Writes still wait for the store meanwhile. The stored bytes are the same.

**Review.** Each of the three tests fails when its part of the fix is taken out. All three drivers join before they write, the write on the core thread declines such a batch, and both stores assert it.
The view is published only after the write, and the parts exist only in memory, so a crash in between loses a whole batch, which the log repeats.
But the allowance [ended too soon](long_value_unseats_leader_later.md).
