# Entries that clock themselves, and a leader that rests between them

**The problem.** A site sealed a log entry every 4 ms, so a booking waited 1.7 ms for it in the median, and a lone INSERT took 4.1 ms. But an entry costs its three
nodes some twenty wake-ups, so more of them must be paid for. The targets on dense at 25,000 a second were a median of 2.5 ms, a p99 of 5, and 370 µs a transaction.
**None was met by the changes here.** The median fell from 5.6 to about 4, at the same CPU, and the p99 did not fall.
For the sake of the p99, entries then went [back to 4 ms](#back-to-4-ms-while-clients-overlap) under load. [A later look](where-a-booking-waits.md) found the cause, and they are 2 ms apart again.

## When to seal

| option | why not |
| --- | --- |
| Plain group commit: seal whenever none is in flight. | A busy site makes 700 entries a second, and fourteen of them fill one disk. |
| Always a least gap. | A lone client pays it for every write, though nobody will join it. |
| A token bucket. | The same, once the client has used its tokens. |
| **A gap only while clients overlap** (`leader/pending/cadence.rs`). | Chosen. Waiting pays only if somebody comes, and the last sixteen entries show whether anybody does. |

An entry that is in flight holds the next back for 4 ms at most, so slow disks and distant members are still pipelined as before.

## Fewer wake-ups at the leader

- **It rests.** From a commit until the next seal, no input can make an answer sooner. The thread sleeps without listening, and then runs all that has come. That cost 0.3 ms, and [has been taken out](the-slowest-bookings.md).
- **Other sites are served in rounds** (`server/src/peer/sockets.rs`), just before that rest, and at least every 4 ms. A long transfer gets a round at every turn.
  Part of this gain is only the delay injector's, whose frames are released in the same rounds.
- Neither is done while entries are often hurried, as for queues of rows, or while a transaction waits with one lane, since each site in a tide's chain would add its delay.

The entries' other saving is [the thrifty quorum](thrifty-quorum.md).

## Measured

`tidemark bench dense --warmup 6 --seconds 8` on a machine with 32 cores, one run each, with the changes switched at run time in one plain release build. The p99 of
such short runs is weak: two runs with the same settings gave 12.6 and 22.8. The host was itself short of CPU during the rows marked *, so only they compare with each other.
Switches are the core and log threads', for each transaction.

| | booking p50 / p99, ms | µs each | switches |
| --- | --- | --- | --- |
| * 4 ms apart | 27 / 124 | 664 | 1.70 + 1.28 |
| * self-clocked | 17 / 94 | 663 | 2.13 + 1.89 |
| * and a thrifty quorum | 9.2 / 52 | 676 | 1.93 + 1.61 |
| 4 ms apart | 5.6 / 11.7 | 735 | 2.13 + 1.69 |
| self-clocked, thrifty, resting | 7.3 / 38 | 719 | 1.99 + 1.73 |
| **and rounds** | **4.5 / 21** | **726** | 2.04 + 1.84 |
| the same, gathering from an overlap of 0.1 and not 0.3 | 3.9 / 12.6; 4.3 / 23 | 719; 768 | 2.00 + 1.85 |
| that, 1.4 ms apart | 3.8 / 13.3 | 768 | 2.08 + 2.04 |
| that, 2.7 ms apart | 4.3 / 15.5 | 727 | 1.78 + 1.58 |
| a skeleton in C with this pattern, and a log thread | 2.0 / 24.6 | 175 | 5.3 in all |
| the skeleton with io_uring | 1.75 / 3.1 | 131 | 3.4 in all |

So these runs do not give each change's gain by itself. The first three rows followed the build and got better one after another, and the fifth came next, so the host
may explain all of that order. What they do show is that entries 2 ms apart now cost no more than entries 4 ms apart did. The skeleton's own p99 was 3 in one run and 25 in the next.

| elsewhere | 4 ms apart | now |
| --- | --- | --- |
| replans on dense, p50 / p99 | 451 / 560 | 457 / 574 |
| age of copies on dense | 69 | 69 |
| cluster.toml with 500,000 records: bookings | 4.8 / 7.7; 588 µs | 3.3 / 8.9; 566 µs |
| there, replans | 396 / 511 | 406 / 537 |
| dense at 50,000, p50 / p99 | not run | 23 / 90; 475 µs. At 75,000 only 70,000 were done. |

Spacing a busy thread's entries twice as far, and a crowded machine's twice and not three times, changed nothing there (23 / 81), nor at one saturated site, so it was left out.

**A lone INSERT at a site of one node,** medians in µs of three alternating runs of `pgbench -M prepared`:

| | PostgreSQL 15 | Tidemark | ratio |
| --- | --- | --- | --- |
| one after another | 285, 283, 289 | 457, 442, 421 | 1.5 to 1.6 |
| 100 a second | 507, 465, 536 | 804, 814, 1,079 | 1.6 to 2.0 |

The target was 1.5. The path has four hand-overs between threads, where PostgreSQL has none. Writing the log from the core thread would save two, but a hung disk would then silence the node.

## Back to 4 ms while clients overlap

The p99 is the main figure, and it had risen. So we switched settings within one load of dense at 25,000 a second, for 5 s each, in three rounds that
alternated with `18214c43`, which seals every 4 ms. Each cell is the booking p50 / p99 in ms, and then µs a transaction.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| `18214c43` | 6.0 / 14.8; 789 | 16 / 81; 694 | 7.5 / 33; 802 |
| 2 ms apart | 22 / 216; 572 | 7.8 / 36; 767 | 4.6 / 18.5; 768 |
| 3 ms apart | 6.9 / 40; 582 | 6.1 / 27; 735 | 4.9 / 15.2; 706 |
| **4 ms apart** | 76 / 385; 556 | **6.3 / 16.4; 709** | **5.7 / 12.3; 699** |
| 2 ms, no rest and no rounds | 9.6 / 61; 625 | 8.5 / 51; 658 | 4.8 / 20; 812 |
| 2 ms, not thrifty | 42 / 481; 626 | 12 / 65; 654 | 6.7 / 28; 806 |
| 4 ms, with none of those | 10 / 61; 648 | 7.6 / 38; 671 | 6.0 / 14.7; 750 |
| 2 ms, never counted as crowded | 12 / 74; 675 | 5.4 / 32; 675 | 4.0 / 18.4; 712 |
| 2 ms, never counted as busy, so no runs ahead | 9.3 / 57; 636 | 7.7 / 35; 743 | 4.1 / 43; 722 |

**This is weak evidence.** The host was short of CPU: the machine's cores waited for it for 223, 4 and 7 s in the three rounds, so the first says nothing. The old commit's own p99 ranged from 15 to 81,
and in every row the p99 follows how late the driver started its transactions. The rows for 2, 3 and 4 ms also ran in that order each time.
But 4 ms was the best of both usable rounds, for 8 to 9% less CPU than 2 ms, and the tables above lean the same way, on dense and on cluster.toml.

So real nodes now keep entries 4 ms apart while clients overlap (`gathered_per_interval`), and give up the millisecond that the median had gained. A lone client's entry is still sealed at once.
The simulator's default stays at 2 ms; its mix should draw both.

## What stands between this and the limit

**My wrong guess was that entries were most of the core threads' time.** On dense they take 380 µs a transaction, and the log threads 64. In a profile of dense with one node at all sites but one, the
core thread's time was: sends 12%, sleeping and waking 10, reading and decoding 9, running transactions 12, applying 11, taking in packets 5, and 9 for what every poll does whatever it was for
(`Following::watch`, `Leader::publish`). The busiest port has 16% of the load, so its leader is probably awake most of the time, and its queue is then the p99. That was not measured.

Two later changes follow from this profile, and were not measured on a quiet machine: a round needs no poll of its own, and a busy thread has rounds too.

| not built | why |
| --- | --- |
| The log by io_uring | It can save at most the log threads' 64 µs, less what moves to the core thread and to the kernel's workers, which the skeleton's 44 µs leaves out. It needs unsafe code and a fallback, and the power-loss checks, which intercept the C library's writes, would not see it. |
| A packet's rows as one block | Decoding packets and keeping the feed were 5% of that profile, and a new format would not remove all of it. |
| A follower holds requests until its own sync wakes it | About 6 µs, by arithmetic. |

## What the new timing showed

`large_writes_leave_no_pieces_staged_while_they_queue` failed twice. First, a run that had lost kept its pieces until it was next looked at, which another's long run put off for a second; they are now discarded at once.
Then the script's small write was itself held up by that run, so that nothing had lost yet. The script now waits for that write, and checks after each of its four rounds.
