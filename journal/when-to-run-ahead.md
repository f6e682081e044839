# When a leader has others run ahead

**The problem.** Once [receipts were in bales](receipts-in-bales.md), a call with a request id still took a quarter more CPU than a bare one, and half as long again.
The threads that [run ahead](running-ahead.md) had 11% of the nodes' samples with ids, and 0.1% without.

**A wrong guess.** We blamed the id's look-up, since a store that waits for its disk starts that work. A trial build counted the reasons on `dense` at 15,000 a second. The disk was never one.
The leader's thread had been awake for 70% of the time, which made it *busy*. It stays so until it is down to 45%, and a hub's never is.

That thread is mostly busy with entries and packets. A hub runs 2,200 writes a second, which is under a tenth of it. So running ahead took little away, and cost about 265 µs for each program on cold threads of a crowded machine.
The ids' few µs were only enough to tip the hubs over.

## The options

Each cell has three runs of one trial build with switches, on `dense` at 25,000 a second and 32 quiet cores. The host withheld 27 core-seconds in the first round, and under 4 in the others.

| a thread is busy | booking p50, ms | p99 | CPU, µs |
| --- | --- | --- | --- |
| With no ids, if it is awake | 3.3, 2.9, 3.0 | 7.9, 6.5, 6.5 | 642, 588, 594 |
| With ids, if it is awake | 8.0, 4.9, 4.3 | 20, 12, 11 | 830, 770, 746 |
| With ids, if it has really had a core for that long | 5.6, 5.0, 4.1 | 14, 14, 12 | 789, 777, 738 |
| With ids, never | **4.3, 3.7, 3.8** | 16, 11, 13 | **752, 692, 700** |

Leaving out the waits for a core helps only on a noisy host, since the hubs' threads do run for 70%.

But one saturated site needs the help. Offered 20,000 writes a second on a crowded machine, it did 16,000 as before, 13,700 if never busy, and 11,600 if only a long queue started the work. Those are single runs.

**So a busy thread hands runs over only from 6,000 of them a second.** The saturated site then did 16,400 and 15,300. A slow machine that is full at a lower rate gets help once 500 wait, as before.
The rate stands in for the share of the thread that runs take, which the core has no clock to measure.
