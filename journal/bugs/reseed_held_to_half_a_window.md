# A reseed kept half of its window for a stream that was idle

**How it showed.** `--upgrade` 990002488 at `9dc97aed`: a change of placement was still at `fill` 60 s after the heal. It settled some 2.5 s later.

**Cause.** The change first waited 31 s for a reseed, and its fill then took 30 s. The seed has a window of 4,000 bytes and chunks of 2,000. The scan could fill only half of the window,
so it sent one chunk for each round trip, though no client was writing. The fill mostly ran at the seed's `fill_rows_per_second` of 300, which is the operator's to choose.

**Options.** Each was switched on at the heal, so that the run before it stayed the same.

| | reseed | fill | settled after the heal |
| --- | --- | --- | --- |
| as it was | 31 s | 30 s | too late |
| The holder pings four times a heartbeat while chunks come, since only pings confirm them | 27 s | 27 s | 57 s |
| **The scan has the whole window while nothing of the stream is unconfirmed** | 14 s | 30 s | 47 s |

The pings were the first guess. But a chunk was confirmed in 100 ms over a round trip of 76, so there was little to gain, for more traffic.

**Test.** `a_reseed_has_the_whole_window_while_the_stream_is_idle` in `simulator/tests/promises/stalls.rs` took 2.0 s and takes 1.4. The simulator's limit is unchanged.

**Cost.** The first updates after a lull can find a whole window ahead of them, where they found half. A site that keeps writing is reseeded as before.
