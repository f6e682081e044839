# The door: overload waits before it begins

[One door](one-door.md) has since replaced these rules.

**The problem.** Past its capacity a site refused cheap cancellations at the leader, and let every block in. The blocks then got slow, lost, retried and held the clocks,
so copies fell over a second behind and other ports got `55T02`. Now new blocks and writes wait at their node while begun work is queueing. [The manual](../docs/overload.md) has the rules.

**Where that leaves it.** Calls, blocks with counters and wide writes no longer collapse. Blocks that need windows are contained, but slow. [Bookings that conflict along a long chain of ports](tipping-over.md) miss their marks.

## How we knew

Four ports of `dense` with three nodes each on three cores, the driver on a fourth, and a line in the log for each sweep of the leader. Two queues hid from the old signs.

- **The driver's.** Linux shares a full machine out by sessions, and `tidemark up` gives each node its own. All of `bench`'s workers together got one node's share. With a build running on the same cores they had 0.3 cores,
  bookings took 5 s, and no server saw a queue. Each worker now has a session. We inferred this from the shares, and did not time the change by itself.
- **The leader's.** It is seldom long. The leader waits for a core, takes in a hundred requests, and gets through them. So the sign is now how long it has gone without having nothing left to run.

## Options

| question | options | why this one |
| --- | --- | --- |
| Refuse or delay? | Refuse a share, as the client threads do; or **delay, and refuse only a lasting line**. | A refusal must wait out a burst of over a second, by which time the collapse has begun. A delay can start after 160 ms, and ends no client. |
| What is limited? | The rate; or **the number under way**. | A number follows the site at once when it slows. A rate is corrected only after the queue has formed. |
| Who measures the leader? | The node, by its writes' latency; or **the leader, in each answer**. | Latency also rises with a slow link or disk, where a limit only does harm. It costs nothing while all is well, since the field is absent. |
| Where is a block refused? | At `BEGIN`; or **at its first statement**. | `BEGIN` would save two round trips. But a script that ignores the error would run the rest outside any transaction. |
| One door or several? | **One for the site, and one for each kind that is to blame.** | With one, blocks that wait for windows and wide writes fill its places, and cancellations are refused for them. |

## What each change gains

One run each on that slice, with a surge of 6 s at every port. The host's speed varied by half between runs, so only large differences count. Times are in ms.

| style and surge | build | done a second in the surge | a booking's median by then | `55T02` | cancellations refused | refusals took, p50 and p99 | refusals ended after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `orm --counters`, 12,000 | no door | 4,200 to 5,600 | 1,400 to 1,700 | 38 | 10,192 | 840; 2,941 | over 4 s |
| | the site's door | **8,500 to 8,900** | **160 to 280** | 0 | 6,061 | **109; 744** | 1 s |
| `function`, 24,000 | no door | 11,900 to 16,800 | 920 to 1,340 | 276 | 14,667 | 1,114; 1,890 | over 4 s |
| | the site's door | 17,800 to 20,100 | 230 to 570 | 0 | 12,531 | 381; 1,114 | 1 s |
| | and refusing a line that lasts | 16,600 to 18,600 | **120 to 220** | 0 | 14,781 | **116; 817** | 1 s |
| `orm`, 8,000 | no door | 3,500 to 4,700 | 900 to 1,700 | 1,037 | 5,150 | 995; 8,270 | over 4 s |
| | the site's door | 4,300 to 4,900 | 1,600 to 2,500 | 229 | 5,214 | 105; 4,016 | over 4 s |
| | and the kind's, at four phases | 5,900 | 600 to 3,600 | 0 | **119** | 99; 1,350 | 2 s |
| | at 2.4 phases | 6,000 to 6,300 | 480 to 1,900 | 0 | 180 | 96; 1,182 | 2 s |

**The kind's door has a price,** which a later build showed on a faster host. These are `orm` at 2,200 a second, over the whole run of 10 s. Five phases were kept.

| a request for a window is too slow after | 2.5 times the load: bookings a second | 4 times: bookings a second | cancellations refused | copies' age, p99 |
| --- | --- | --- | --- | --- |
| 3 phases, for a quarter of the answers | 818 | | | |
| **5, for a third** | | 916 | **786** | 534 |
| 6, for half | 1,032 | 977 | 2,068 | 546 |
| never | 1,038 | 952 | 3,104 | 756 |

`overloaded_site_gets_others_refused` had only `53T01` in three runs of three. [Later](what-refuses-a-block.md) the kind's door for windows was deleted, and that script still fails on a busy machine.

Over real TCP, one of six ports was kept to one core and offered 12,000 more a second. It refused 66% of its bookings with `53T01`, and the other ports refused none, with a p99 of 11.
Its refusals went on for 7 s after that load had ended, which was not traced.

## On 32 quiet cores

`dense`, with a surge of 5 s at every port. One run each. `eb7c6e61` and `0e596524` are trials that are not in the history: the first had signs that lapsed, and the second is the door as it was first merged, with three phases.
They ran in different batches, and the hosts may differ. **Five phases have not run there.**

| style: its load, and the surge's | build | done a second in the surge | bookings a second, whole run | a booking's median in the surge | refusals took, p50 and p99 | `55T02` |
| --- | --- | --- | --- | --- | --- | --- |
| `orm --counters`: 20,000; 50,000 | no door | 36,000 to 39,900 | 8,303 | 100 to 295 | 62; 2,343 | 285 |
| | the first | 38,800 to 41,900 | 7,886 | 100 to 163 | 123; 987 | 0 |
| | the second | 33,900 to 36,100 | 6,241 | 143 to 249 | 136; 940 | 0 |
| `function`: 25,000; 100,000 | the first | 72,100 to 83,400 | 13,522 | 112 to 193 | 317; 1,053 | 0 |
| `orm`: 15,000; 37,500 | the first | 30,500 to 31,900 | 4,468 | 290 to 830 | 107; 1,757 | 0 |
| | the second | 28,300 to 30,100 | **2,950** | 420 to 1,325 | 103; 1,542 | 0 |

`function` was well 2 s after its surge. With counters the first build was well after 3 s, and the second still had a p99 of 5 s after 4; neither had the shorter lines below. The last row is why three phases became five.
At 25,000 with no surge, the second build refused nothing of `function`, whose p99 was 10 to 12.

## What went wrong

- **A sign that lapsed when no answer came.** An overloaded leader answers in clumps, so most ticks had none, and the limit grew. A sign now stands until the next.
- **That made the batches of tides look like a queue,** and halved what `alliances` got done. Answers that waited for another site are now no sign for the site's door.
- **Holding back all that waited over 500 ms for other sites.** See [tipping over](tipping-over.md).
- **A hundred retries waited up to 5 s for the hottest row,** and outlasted the surge. Their line moved at 20 a second, but under 128 was never too long. At a strained site 32 now are. In one run of each, the last slow booking then ended 1 s after the surge, not 2.

## What stands in the way

- **The first second.** The door has no limit until it has seen a queue, so a surge gets 160 ms and an answer's delay for nothing. A standing limit would cure that, and delay harmless bursts.
- **Retries go first,** so a block that keeps losing is never refused here. About one booking in a hundred still takes seconds in a surge.
- **A client that is itself overloaded is no sign.** Its blocks get slow and lose, and the node cannot tell that from a client that is far away.
- The leader's and the client threads' own shedding remain, for reads and for forwarded writes, and as a backstop.
