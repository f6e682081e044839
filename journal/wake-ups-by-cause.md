# What wakes a node among many ports, and why fewer wake-ups gained nothing

**The problem.** `world` takes 4.3 to 5 cores at 50 transactions a second, against a target of 2.5, and 13.8 at 5,000, against 7. Its leaders wake 150 times a second at rest.
**Both targets are still missed.** One change gained about 2%, and every way of merging wake-ups gained 3% or less.

## The count

A temporary trace noted each turn's cause, messages and CPU time. These are 24 ports on five cores of a busy machine, without LTO or cycles. Each figure is for one node.

| a leader wakes for | at rest: a second; ms of CPU a second | at 42 transactions a second for each port |
| --- | --- | --- |
| a round of other sites' sockets | 33; 7.6 | 42; 11.1 |
| its beat | 20; 6.4 | 19; 6.0 |
| a call that is due | 26; 5.1 | 23; 5.0 |
| answers to heartbeats | 31; 1.9 | 29; 2.3 |
| a step of its clocks | 5; 1.2 | 8; 2.0 |
| a client's request | | 20; 9.8 |
| an entry's syncs and acknowledgements | 14; 2.5 | 63; 10.7 |
| looking for overdue transactions | 1; 0.2 | 13; 2.6 |
| **all** | **131; 25** | **238; 53** |

| a follower wakes for | at rest | under that load |
| --- | --- | --- |
| a heartbeat | 20; 3.7 | 20; 3.5 |
| the other follower's hello | 9; 0.3 | 8; 0.3 |
| an entry, its sync and its commit | 17; 2.0 | 86; 9.4 |
| **all** | **47; 6.1** | **125; 14** |

Fitted to those turns, a leader paid about 96 µs for waking, and 105 more if pings and packets came and went at all. Each further ping in and out cost only 20.
So I expected half as many rounds, with the calls folded into them, to save a fifth of the leaders' time. **That was wrong.**

## What was tried

20 or 30 ports at rest, with the variants side by side on the same cores, one run each. Equal variants differed by 1 to 2%.

| change | leaders' wake-ups | leaders' CPU | all CPU | kept |
| --- | --- | --- | --- | --- |
| Calls go up to a round early | −3% | −1% | 0 | no |
| That, with rounds of 27 ms where they are 17.5 | −17% | −5% | −2% | no |
| That, with one round in each beat | −27% | −5% | −2% | no |
| Hellos carry the cluster file's settings twice a second, and not each time | 0 | 0, and followers' −2% | −1% | no |
| A call rides on a packet only if it is half due | 0, and 9% fewer pings | 0 | 0 | no |
| **Calls allow for the longer life of a proof over a slow line** | −3%, and 10% fewer pings | −3% | −2.5% | yes |
| Under load: early calls, sweeps and rounds that ride on other turns, and fewer files | −6% | −1.5% | −1% | no |
| No randomised addresses, to see whether the processor's predictors matter | 0 | −2% | −3% | no |

The two rows of longer rounds also discounted their delay from the [lead](calls-and-echoes.md). Without that, 27 ms added an eighth to the log's wake-ups, and gained nothing.

**Why longer rounds fail.** A proof of contact is 450 ms long, and a message waits for a round at both ends. Over a long link that leaves so little that calls must come more often.
With one round in each beat, a leader sent 266 pings a second where it had sent 160, and began to probe for detours. And a rarer turn runs colder: the beat's took 563 µs, against 330.

The kept change comes from the same count. Eager links with round trips of 250 ms or more were 7% of the links, and had 22% of the pings. A proof already lasts longer by as much as the line is steadily slow, which includes the rounds,
but the calls' period did not know that. The longest links now have 23 pings a second each way, where they had 35.

## Three ports cut off

Under `"carry"`, `a395f9a8` ran four times on 30 ports at 1,000 a second, with the three smallest cut off for six of the seven seconds. The other ports refused 6, 1, 0 and 0 of about 1,900 bookings.
Five more runs, at 1,200, drove the lost ports from a second `bench`, so that the others' messages were kept. They refused 1 booking of about 9,900, and 41 other transactions in three of the runs.
All had `55T02`, and each run's example was of a pool that a lost port writes too. **The few bookings are still not traced,** since `bench` keeps one message for each code. [Rows that a lost port was changing](../docs/outages.md) would explain them.

## What stands in the way

At rest a site's 44 ms of CPU a second are three things, each of which a promise needs. The shares are worked out from the tables above.

| | share | needed for | the least |
| --- | --- | --- | --- |
| Heartbeats and hellos | a quarter | Failover in 350 to 600 ms, and a refusal 500 ms after a cut | 20 a second, as now. [Half as many](a-quiet-site.md#not-built) would weaken both. |
| Pings and packets, in rounds | two fifths | A proof under 450 ms old over round trips of 350 | Rounds of about 17 ms, as now |
| One entry in each phase, on three disks | a quarter | Marks that outlive their leader | 5.1 a second. Most sites have 5.3 to 6.3. |

So 2.5 cores takes a weaker promise, or turns that run half as much code. A follower's heartbeat takes 184 µs, where a hello just after it takes 36, and no function of ours has 3% of either.
[The guided build](guided-build.md) is the only thing that has moved that. On a machine of its own, a node at rest uses 3% of one core.
