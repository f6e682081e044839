# The baseline, and why it convoys

**Why have one.** The brief warns of lock convoys, and the design's queueing model predicted that the paper's policy
would refuse 27% of bookings at 25,000 transactions a second. We built that policy first, end to end, to have something
real to improve on. It is commit `9bfbbbc`.

**Its design.** The order has the fewest backedges: 6 of the 51 edges that carry copies, 18 of 65 with the groups'. The
tree is one chain of 14 ports, so the last clock lags by 344 ms. A write on a backedge asks for a fence on its own rows,
one writer of a row at a time, first come first served, like the paper's locks. After 2 s of waiting it is refused.

## What it does

6 million records, 30,000 terminals, 4 s of warm-up and 10 s measured. **Two runs with the same seed, on a 32-core machine
that had other work** (load average 25 to 66 in the first, 58 to 78 in the second). Cells give the lower and the higher.
The mean covers the bookings that finished; the share is refusals over refusals and completions.

| offered | booking mean, ms | p50 | p90 | p99 | refused | goodput | CPU, µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 120-125 | 1.9-6.3 | 350-357 | 952-1,005 | 0 | 26 | 62,000-73,000 |
| 100 | 103-106 | 2.1-2.7 | 351 | 403-463 | 0 | 106 | 16,900-26,300 |
| 250 | 120-126 | 2.0-6.1 | 352-363 | 533-539 | 0 | 254 | 8,100-9,400 |
| 500 | 145-158 | 2.9-4.4 | 360-370 | never | 1.1-1.2% | 490 | 4,500-5,600 |
| 1,000 | 147-153 | 4.9-5.5 | 394-416 | never | 3.7-3.8% | 978-979 | 2,700-4,400 |
| 2,000 | 144 | 4.5-5.6 | 621-627 | never | 6.2-6.3% | 1,927-1,928 | 2,030-2,090 |
| 5,000 | 163-186 | 15-29 | never | never | 12% | 4,636-4,655 | 840-950 |
| 25,000 | 252-376 | 138-369 | never | never | 23-29% | 20,740-21,590 | 270-360 |

At 25 a second the window holds about 70 bookings, so that p99 is the one slowest. The invariants held after both runs.
The injected links were true: at 25 a second, the pings of the 65 streams in `tidemark status --json` exceeded the file's
round trips by 0.5 ms at the median and 4.8 ms at most.

## The arithmetic

A booking or a cancellation writes its voyage's row in `sailings`. USLAX holds a copy of CNSHA's, and is 11 places further
up the chain. So a write at CNSHA takes 352 ms (`tidemark plan`), although the link's round trip is 92 ms: the request
goes straight up, but the clock comes down through every port between. That is the p90 of an idle cluster above.

- The writer has the row for all that time, so a row takes 1 / 0.352 s = **2.8 writes a second**, on any hardware.
- CNSHA has 16% of the traffic. About 40% of that writes a sailing (the 70% of bookings that find a slot, and the
  cancellations), and the busiest voyage takes 12.7%. That row gets 0.16 × 0.40 × 0.127 = **0.8% of all transactions**.
- It is therefore full at 2.8 / 0.008 = **350 transactions a second**. We saw no refusal at 250 and the first at 500.
- At 25,000 it is offered 200 writes a second, 70 times what it can take. Voyage k gets about 1/k of that, so the 70 or so
  busiest voyages are all full, and they are 60% of the port's bookings. KRPUS (362 ms) and SGSIN (274 ms) are alike.

A full row also stays fenced at the holder nearly all the time, which holds up the bookings there that read it.

The collapse is of the tail, not of throughput: at 25,000 over 80% of all transactions still complete, because quotes
hold nothing and a waiting writer blocks only its rows. Goodput alone would have hidden it.

**What follows.** The chain is to blame for a factor of 4 (352 ms against 92), and no order can give 70. Many writes must
share one trip, and the order should be chosen for short waits ([site-order.md](site-order.md)).

## What we did not expect, and what is missing

- **The refusals blamed the wrong thing.** At 1,000 a second, over 90% were `55T01`, "an eager peer is unreachable", with
  every site up. A write that has spent its 2 s in a queue should not send an operator looking for a broken link.
- **Idling is not free.** At 25 a second the 42 nodes used 1.6 to 1.9 cores, which is why CPU a transaction falls so steeply.
- **`acyclic.toml` has no usable figure.** It has no backedge among its copies, so it should show the cost of all but the
  convoy. At 25,000 one run gave a p50 of 10 ms, a p99 of 155 ms, no refusals and 393 µs; the driver itself was 54 ms late
  at its p99, and pings were 6 ms over at the median. In the other, at a load average of about 80, pings were 370 ms over and
  21% of bookings were refused. Both measure the machine, as do the rows for 25,000 above in part, so their closeness to
  the model's 27% proves little.

[past-runs.md](past-runs.md) has the commands, and PostgreSQL on the same work.
