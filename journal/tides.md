# Hot rows: standing fences, tides, and a period that sets itself

**The problem.** The [baseline](baseline.md) lets one writer of a row through for each round trip. The busiest sailing is
written 200 times a second, so it convoys from a few hundred transactions a second on. A hot row's throughput is
independent of distance only if its writers share a fence, and its readers upstream get a turn between the batches.

Unless it says otherwise, a figure is the booking p99 on `cluster.toml` from one 10 s run, with all 42 nodes and the driver
on one 8-core virtual machine. That machine is nearly full at 12,000 a second, so the figures only rank the designs.

## What was built

A crowded fragment has one *standing* fence. It is granted once. After each batch its writer only *postpones* it to the next
*tide*, a tick that all sites share. That needs no answer, so unlike the model's "ask a period ahead", only one fence is ever
out. If a postponement is late, a holder with waiting transactions *holds* its clock at the tide. A period that is too
short then slows the rounds instead of starving the readers, which is the cliff that the model found.

## What went wrong, in order

| design | rate | p99, ms | |
| --- | --- | --- | --- |
| Hold for any fence | 5,000 | 859, 0.4% refused | Worse than the model's worst batching policy. |
| ...and start row fences at a tide while pressed | 5,000 | 112 | |
| the same | 10,000 | 717, 0.3% refused | A deadlock, broken by the 600 ms limit on holding. |
| ...and postpone a fence whose transaction is blocked; period = trip + 4 ms | 12,000 | 234 | |
| ...and do not rush after a hold | 12,000 | 239 | No gain that one run can show. |
| period = trip - 20 ms | 12,000 | 347 | No cliff, but a cost. |
| period = trip + 12, 20, 30 ms | 12,000 | 198, 178, 150 | The right margin depends on the machine. |
| **period from measured rounds** | 12,000 | 140 | 215 on a slower machine, where trip + 4 gave 246. |

1. *I expected rare row fences to be harmless beside standing ones.* But while a site holds, the next site down stands one
   tick short of the tide and keeps granting row fences there. When the tide reaches it, it must hold a whole round trip for
   them, and so must the next. The waits added up along the chain, just as in the paper.
2. *I had an argument that holding cannot deadlock, and it was wrong.* It assumed that a fence's transaction can run at the
   fence's start. BRSSZ has no upstream site, so its clock ran ahead. Its transaction, with an early fence at ESVLC, was blocked by a later
   fence from below, whose writer needed ESVLC's clock, which ESVLC was holding for BRSSZ. Now a blocked transaction postpones its
   own fence. The simulator had not been run on this yet; a trace of each tide on real nodes showed it.
3. *I expected holding alone to find the best pace,* as a self-timed circuit does. It finds the best mean. But the rounds
   come alternately short and long, and the p99 is the long one. So the period must be long enough that holding is rare.

So sites time their rounds and pass around the longest, and each epoch of about 3 s is cut into as many periods as that allows.
With one port made 100 ms slower in mid-run, the p99 of each second went 125, 261, 214, and then stayed at 233, with none refused.

## Taking turns

With no period, each site holds as soon as a transaction is blocked and goes on when the postponements come. It is the
same mechanism with the period set to one step of the clock. It is in commit 3a776d3, as `fences = "turns"`.

At peak on a quiet 32-core machine, one run each of the same build: **turns 173 ms** (mean 60, copies 385 ms old at p99), **a period
152 ms** (mean 52, 253 ms). Turns lost for the reason in 3 above, and because a clock that mostly stands makes every copy older.
Commit 7323b7d removed it, with the baseline's exclusive rows.

## On 32 cores: the batches are on the critical path

The model has free CPU, and gave 117 ms. On real nodes each site on a cycle must run its batch before the next can: CNSHA, KRPUS
and USLAX are 100 ms around, and a second run of a booking takes about 43 µs there. By profile, that is 22% the row cache, 21% the
one scan in `cancel` and about 35% the SQL engine. So period = trip + commits + c × period, where c is the share of a core that the cycle's
batches take together.

| change | p99 at peak, ms | |
| --- | --- | --- |
| first measurement | 152 | |
| log entries 12 ms apart while most writes wait anyway; relays only with 10 ms to spare; 3 s epochs | 162 | CPU fell only from 429 to 408 µs. The entries were taken back in 633b163; the loser is 7197440. |
| median of 5 rounds, again | 206, 160 | These two rows were run alternately, on a machine with other work. |
| **median of 15 rounds** | 147, 140 | The longest of many short medians is mostly chance, and a longer period makes longer batches. |

*I expected `dense.toml` to be slow because every site relayed all the streams above it just as the tide came.* Sending them direct
took it only from 815 to 785 ms. There one cycle passes through all 14 sites, so c is the whole cluster's work, about 0.65 by estimate, and the
period runs to its cap. It needs c below 0.15.

Cutting a batch into parts, so that the next site can start on the first, was worked through and fails: a holder's second part would come after its
writer's first, and so have to wait for it. Keeping a first run's reads for the second [came later](second-runs.md).


## Which fragments stand

A standing fence makes readers wait for rows that nobody is writing, so quiet data must not have one. The sign of crowding is a
row written again within two round trips, in 4% of a fragment's transactions. A rule by rate alone was not built: it would
make an evenly spread load pay for contention that it does not have. A collision counts for all the fragments that the
transaction writes, since `bookings` never collides but is always written with `sailings`.

That sign missed one kind of crowd. In a workload made up to be unlike freight, group members append to one journal under the next free number. At a quiet
port no two writers guessed the same key, but every guess was wrong by the time its fence came. Each then fenced the whole fragment for itself, and they
queued for that: in one run of four their p99 was 576 ms and three were refused. A wrong guess now counts as a collision. In the simulator the longest
such wait fell from 880 ms, and rising until a chance collision, to 436; on real nodes four runs of four were clean.

## Steps of the clock

Every step of a free clock is a log entry at every site. At 10 ms, an idle cluster took 2.2 cores. Only a write with a row
fence needs small steps, so they are now 60 ms unless one has been asked for in the last 5 s: 0.5 cores. The price is up to
60 ms more for the first such write after a quiet spell. Log entries went from 1 ms to 4 ms apart at the least, since 42 nodes were using all
the syncs that the disk had; an entry that carries a step or a tide still goes at once.

## Where this left it

Three runs of 50c1a39 at peak, alternating with the baseline's, gave 146, 154 and 154 ms. The baseline refused a fifth of the bookings each time.
So the 140 above was a lucky run, and the target of 150 was missed by 3%, until [second runs were made cheaper](second-runs.md).
