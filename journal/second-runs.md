# A booking's second run, taken off the critical path

**The problem.** The p99 at peak was 146 to 164 ms, where the model with free CPU gave 117 and we ourselves gave 113 at a fifth
of the load. A booking runs twice: when it comes, to learn which fences it needs, and again at the [tide](tides.md). The sites on a cycle
take their turns one after another, so their second runs add to the period, and a longer period makes longer batches. A trace of
each turn at peak showed it: the busiest port stayed at its tide for 6 ms, and the last port in the order turned 200 ms after the
first, against the plan's 153.

## Options

| | what it would save | |
| --- | --- | --- |
| A faster SQL engine | Little. Warm, a booking takes 5 µs; at a tide it took 43, most of it cache misses. | Not built. |
| Keep the first run's **reads** | The store, which was 43% of a second run by profile. | **Built** (`run/memo.rs`). |
| Keep its **result**, if no read has changed | All of a run, but only on voyages that nobody else touched. | **Built** (`scheduler/last_run.rs`). |
| Rehearse the whole batch on a scratch overlay, just before the tide | The runs that collide with the site's own earlier ones. | Not built: see below. |
| Run a batch on several threads | The same, at best; the hot voyage is still serial. | Not built. |
| Answer `free > 0` from a promised bound, and give berth plans a clock of their own | The whole wait, for most bookings. | Not built: see below. |

Both that were built need one question answered: has this key or range changed since that run? I first thought of "has it been
written since", which is wrong. A version from upstream may already be in the store, ahead of the clock, and appear without
any write. So `run/changed.rs` notes each key with the later of its version's position and the site's position when it came. Keys are
cut to 32 bytes there, which keeps their order and can only make more of them look changed. The simulator plants the mistake
of overlooking a change (`OverlookChanges`), and catches it.

## What it gave

Commit faefc5f against this change together with [not waiting for a node's own disk](slow-disks.md), alternately, three times each, on 32
otherwise idle cores: `workloads/freight/targets.sh peak triple dense`. Booking times in ms; nothing was refused.

| case | | before | after |
| --- | --- | --- | --- |
| peak | p99 | 164, 151, 152 | **126, 143, 129** |
| | mean | 55, 52, 53 | 45, 47, 45 |
| | CPU, µs | 438, 415, 430 | 407, 424, 408 |
| `dense.toml` | p99 | 738, 767, 747 | 596, 603, 612 |
| 75,000 a second | p99 | 912, 618, 541 | 450, 517, 418 |

In the run that gave 143, the host kept the machine's cores waiting twice as long as in either of the others. At 75,000 a second the
machine is full: even a quote's median is over 20 ms.

*I first measured on the three Pacific ports alone, at their share of peak, and saw no gain:* 117 and 116 ms before, 116 and 116 after.
Their cycle is the longest, so I had taken it for the whole story. But alone on a quiet machine their runs are cheap. At three times that rate the
same three gave 285 and 192 before, 177 and 163 after.

The cost is a few hundred bytes for each waiting transaction, 4 KiB at most, and one more tree insertion for each write.

## What is left, and why it was left

On `dense.toml` a transaction's turn now takes about 20 µs on a busy machine. By profile, 49% of that is running again those whose rows
have changed, and the rest is checking and committing. A rehearsal would remove most of the first part, at the price of a third run and of
predicting each transaction's position. By the same sums as in [tides.md](tides.md) that would give about 530 ms, still not 450.

At peak the floor is now the trip: 100 ms around the Pacific, and three commits. Only a design in which bookings do not wait for a turn
at all can go much lower, and it needs two things at once:

1. *Bounded counters.* A booking only asks whether another port's `free` is above zero. A fence that promises "it stays above zero" lets both ports go on.
   That takes predicates down from SQL into the protocol, which today knows only keys.
2. *A clock for each table.* A booking also reads exact berth plans, and the hottest is replanned 9 times a second at the average port, so a
   fence is nearly always on it. Replans read only plans, so they could run ahead of the bookings' clock. That ends the one stream for each site.

Either alone leaves more than 1% of bookings waiting a round trip, and so leaves the p99 about where it is.

## At the end

With all later changes, `a6d8296` gave 130, 127 and 128 ms at peak, alternating with the baseline. [past-runs.md](past-runs.md) has every case.
