# One door, which holds back only those who fill a stage

**The problem.** [The door](the-door.md) had become a cause of refusals: at a hub that only stalled, at ports that forwarded, and for light writes beside heavy ones. Five controllers could refuse a transaction
for load: the site's door, two sorts of door for a kind, the client threads' shedding, and the leader's admission. The simulator ran only the last, and its work took no time.

**Where that leaves it.** There is one door, in `session/src/door`, with no clock or task. Shedding and admission are deleted. The simulator runs it on threads that take time.

## The design

| question | before | now | why |
| --- | --- | --- | --- |
| What is a queue? | 20 ms of work at the leader; most probes 5 ms late. | A stage has not once got to the end of its work in 100 ms, or 200 for a client thread. | A limit that ends shorter spells leaves the stage idle. This one cannot, so a load that fits gets through. |
| Who is limited? | Everyone, and wide or slow kinds more. | The kinds that ask the most of that stage, as many as make up a fifth of what it does. | It goes by what is *offered*, so a flood gives way to an ordinary kind that has up to 80% of the site. |
| At which nodes? | All. | Those that ask for half of an even share of all the leader's work, or more. | At first each door [saw only its own node](bugs/flood_at_one_node_refuses_light_blocks_at_another.md), and the simulator's load was always even. |
| What does a kind cost? | Wide or not, for good. | A mean of its units and rows, which a strained leader puts in each answer. For the client threads, its statements after the first. | A refusal costs those threads as much as a single call does. |
| When is a line refused? | Waits over 0.2 s for a second. | Over 0.4 s for a second in which the backlog has not shrunk. | After a stall the waits are long and falling. |
| Who refuses reads? | Shedding. | Nobody. | Each connection has one statement under way, so their queue is bounded, and a refusal saves next to nothing. |

We also weighed fair queueing, with one limit and equal shares of it. A flood would then take half of the site from an ordinary kind that needs 60%, and kinds that wait for other ports would pay for their places and not for their work.

## What the simulator asserts

`crates/simulator/tests/overload` has two ports of three nodes, with real sessions. Each node has a core thread and a client thread, at about a tenth of real speed. A seed draws calls, blocks, wide writes or reads; no stalls,
stalls of 15 to 30 ms for half of the time, or a host that stops for 50 to 200 ms each second; and a surge of 1.3 to 3 times. The best is measured in the same run, by crowds that pass no door. CI runs 12 seeds, and eleven cases beside them.

In two runs of 120 seeds nothing was refused at 80% of the best, no light kind or other port was refused, and no limit was left after 3 s. **Three seeds in each did only 86 to 90% of the best,** all at a hub that is stopped for half of the time.
The slow kinds were then counted for only 3 and 4 s, and are now for 10. **On the last build 117 of the 120 pass,** so the long form fails. All three have such a hub: seed 64 does 87% of its best, 66 has a limit left after 3 s, and 101 refuses 46 blocks over a second after its surge.
Since doors have gone by all of the leader's work, and waits have had bounds, 116 pass. Seed 64 is as it was, and 17 has a limit left. At the onset of their surges, 22 and 102 keep a light write for 1.05 and 0.62 s, where 0.6 is allowed.

**The test has its first limits again:** 3 and 4 s of counting, and 2 s to recover, as in the tests that it replaced. Four of 120 seeds then failed, for three reasons.

| seeds | why | the change |
| --- | --- | --- |
| 18, 118: a light write waited 0.62 and 0.76 s | A stall at the onset left a clump, and the doors stayed open for a whole spell more. | Half of the work that waits at the leader counts towards its spell. |
| 17: a limit was left | Its backlog took 1.5 s, and the limit 0.6 s more. | A limit ends 0.4 s after the last wait. With 0.3, seed 93 and a case failed. |
| 65: 89% of the best | The limit swings between 5 and 30 at a hub that stalls. | None. A least stay of 100 ms, or refusing for longer, made other seeds worse. |

119 of the 120 now pass, and 65 does so by its timing. **Seed 105 fails:** beside stalls of 196 ms, a block at a load that fits takes 526 ms, where 500 are allowed. It took 484 before.

## What each change gains

One run each. The real machine was shared, and its speed drifted by 40%.

| change | where | without | with |
| --- | --- | --- | --- |
| Single calls are not held back for the client threads. | Simulated, stalls, 3 times the load; the costs changed too | 13% of the best | 77%, and over 90% once the best was measured rightly |
| A probe goes round until it finds no queue, in place of a vote on late ones. | Simulated blocks, stalls | 87%, with a limit that fell to 2 | 93% |
| The limit's growth starts at 0.2% a beat, not 2%. | Real, one core | It overshot tenfold; 62 and 63% of the best | 90 and 103% |
| Jobs that run ahead count as a queue. | Real, one core | A light write's p50 in a surge: 65 to 151 ms | 19 to 22 |
| A client thread's spell is 200 ms, not 100. | Simulated blocks, stalls, the three worst seeds | 91 to 94% | 94 to 97%; with 20 statements ahead in place of 8 it was 89 to 94% |
| Places count for 3 s at most, as they did before. | Simulated, 240 idle blocks | 70% of the best | over 90% |
| A limit may be a share of one place, and a flood is 2,000 rows and not 4,000. | Simulated, a holder's bookings refused | 658; 364 with the first alone | none |
| The sign of a crowd that waits for other ports stays. | `wide` at 24,000 on 26 cores | 12,049 of `55T02` | 62 to 2,632 |
| The rarest kind is forgotten, and a slight one is never blamed. | Simulated, 676 kinds | 50 light writes refused; with the first alone they waited 1.1 s | they wait under 0.5 s |

## On real nodes

`limits.py` on a quiet machine, with the hub on one core: four runs of four kept all three promises, two of them with stalls. In the surge the hub did 99 to 123% of its best. The earlier build refused light writes in all six of its runs, on the shared machine.

| on 26 shared cores | before | now |
| --- | --- | --- |
| `orm --counters` at 15,000, 2.5 times that for 5 s: done a second; refused; of those, cancellations | 30,800; 26,908; 9,506 | 34,000; 12,313; none |
| `wide` at 20,000: refused, while the machine was quiet | not run | none, in the first trial |
| `wide` at 24,000: bookings refused; cancellations refused | 12%; 708 | 14%; none |
| `tariffs` at 20,000, `pools` at 22,000, `alliances` at 16,000: refused | none | none |
| `alliances` at 20,000: bookings refused | 15% | 10% |

Those are of the first build that was merged, or of trials just before it. On 32 cores of a host that withheld a quarter of their time, `tariffs` at 25,000 had none refused, and that surge of `orm --counters` had 452 of `55T02`.
The last build ran that surge of `orm --counters` twice, for 10 s in all: 19,180 refused and 257 of `55T02` on a crowded machine, then 7,760 and none. The first build had 5,786 in between, so the later changes may cost something there.
After a surge of `wide`, refusals fell from 700 a second to 104, 24, 12 and none in the next four seconds.

## What failed, and wrong guesses

- **One rule for all signs.** A crowd that waits for other ports is answered in batches a second apart. Its limit grew away between them, and `alliances` got 1,641 of `55T02`. It now moves slowly.
- **Moving that limit down by 2.5% a beat for 0.8 s, and up by 0.5%.** At 24,000 `wide` had 62 of `55T02` and not 2,632. But at 20,000 two runs refused 891 and 5,908, the second on a crowded machine and with a threshold of 1.4 s. What stands is 2% for 0.5 s, and 0.8%. It ran only while the machine was crowded, and **no gain is shown for it:** at 20,000 it refused 4,662 and 6,248, and the first rule 3,845.
- **Two places as the least limit.** Six quick writers fill a leader, so their holder got no relief.
- We took a best of 1,720 and a surge's 1,340 for the door's fault. The test's statements all differed, and a short queue found more of them still compiled.
- The three workloads were made harder, with cancellations and second reads or writes. Only `alliances` then had thousands refused by the earlier build.

## What stands in the way

- **`wide` does not fit at 25,000, nor `alliances` at 20,000.** With no limit on its crowd, `wide` at 24,000 loses as many to `55T02`, while ten cores are idle. The cause is [the chain of batches](tipping-over.md#conflicting-bookings-alliances), which no door shortens.
  On that slow host of 32 cores `wide` had 32 and 39% of its bookings refused, with no run of the earlier build beside it.
- **Refusals of blocks cost the threads that run blocks.** At many times the load, less than 90% is left.
- **A flood of reads or of single statements slows all of its node's clients,** by 0.3 to 1.4 s in the simulator. Only a queue for each kind ahead of the socket's read would end that.
- **`overloaded_site_gets_others_refused` stays open.** It passed two runs of three. A starved leader still looks like one that stalls.
