# Selling on while a port is lost

**The problem.** On `dense`, with Shanghai cut off, 76% of the other ports' bookings were refused and their sales fell to 4%. Only 21% read
its rows. The rest needed proof of contact with it as an eager peer, which the serial order does not need. A slow port made them wait for
that proof, and a paused leader withheld it.

## What was built

| part | what it waives or adds | where |
| --- | --- | --- |
| Suspension | A logged event ends the need for proof of contact. The write rule is untouched. | `leader/outages/suspensions.rs` |
| Witnesses | A clause in each rule, so that a lost owner's early rows and summaries stay readable. | `rules/witnessed.rs`, `site/witnessing.rs` |
| A longer proof | By as much as the last two round trips exceed 150 ms, or the plan's. | `leader/contacts/proof.rs` |
| Standing in | Followers answer pings for up to 1.2 s after their leader falls silent. | `node/standing_in.rs` |

## Choices

Only the chosen options were built. The others were rejected by argument.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How do receipts and vouches travel? | As notices in the witness's own stream, like grants. They are then logged before they leave, reach followers' views, and do not depend on the rate of pings. | In pings. A site confirms records that were not addressed to it, so its progress is no receipt. An earlier trial read stale rows for that reason. |
| Who are the witnesses? | Those that the owner names in its stream. | A function of the plan. Round trips and settings may differ between nodes, and only the placement may bear on safety. |
| How many? | Up to seven, evenly spaced by distance. Half of them are then as near as half of all ports, and a region has few. | All ports: every replan would cost 100 receipts among 100. The nearest: they are lost together with the owner. |
| How does a panel end? | As a change to every key, under its own rule. | A timeout, which would bring clocks into the proof. |
| What of a change of placement? | A panel counts only under the placement that it was named in, and not once a change has begun. An heir already writes above the clocks that the sites report during the change. | Two quorums for each stage. |
| What of fences? | A carried read ignores them all, but not prepared rows. Every write behind a fence needs an intent too. | Treating only standing fences as marks. It would refuse more for no gain. |
| Which vouches does a read need? | Any majority that does not doubt its key. | One majority for all keys. An intent that only one witness had got would then block its key. |

A late booking makes no visible change, so it has no intent. A sell-out's intent is sent with its fence, which takes about as long to start.

Under `"carry"` a granted standing fence is kept however quiet its fragment is, since a lost peer could grant no other. While a peer is
suspended, its fragments keep their terms for the same reason. And the chooser takes two lanes whenever they slow no common kind of
transaction, because nothing here works with one.

## Figures

The freight mix at 1,000 transactions a second, with 42 nodes, 600 terminals and 200,000 records. Each fault lasted 10 s, and each case ran once.
The machine had 32 cores and a load of 35 to 100, so the shares of refusals mean something and the times do not. The invariants held after every run.

| graph, fault | the others' bookings refused: `"refuse"` | `"carry"` | their sales under `"carry"` |
| --- | --- | --- | --- |
| dense, CNSHA cut off | 75.6% | 1.4% | 98% |
| dense, NLRTM killed | | 3.2% | 96% |
| dense, Asia's four split off | | 3.7% | 94% |
| cluster, NLRTM cut off | | 0.0% | 101% |
| cluster, ESVLC killed | | 0.0% | 102% |
| cluster, Asia's four split off | | 2.0% | 96% |
| cluster, Europe's four split off | | 0.4% | 99% |

At `fdd8fbff` on dense, CNSHA cut off cost the others 0.1%, and Europe's four split off 0.0%. Beside CNSHA 500 ms slower, none of theirs was refused, and 4.9% took
over 100 ms, against 4.5% and 4.7% in those two runs.

Suspension alone was not measured. In the first row's run under `"refuse"`, 54.6 points of the 75.6 were bookings that read nothing of CNSHA's. That is the most that it
could gain, and the witnesses account for the rest.

Under `"refuse"` on dense, in the same way. The first figures are from before followers stood in, and before pings and log entries got their present pace:

| fault | all bookings refused | at `fdd8fbff` | aim |
| --- | --- | --- | --- |
| the link between CNSHA and SGSIN: both ways; one way; flapping each second | 0.6%; 0.0%; 0.5% | 0.0%, both ways | under 0.5% |
| all 16 links between Asia and Europe | **2.3%** | 0.0% | under 0.5% |
| CNSHA 500 ms slower | 4.7%, and 8.1% of the others' took over 100 ms | not run | under 2% over 100 ms |
| CNSHA's leader paused | 2.3% | 0.1%, and none at the others | none at the others |

The load generator itself ran up to 450 ms late in the first row's runs that refused any, and about 5% of bookings took over 100 ms even in the run that refused none.
So the slow port's row does not show whether its aim is met. The second row's first figure had no such excuse, and was not traced. In the simulator, no booking waits beside a port that
is 500 ms slower, and none is refused in six pauses of its eager peer's leader.

In the simulator, with 12 ports 100 ms apart, a booking waits for nobody, and a replan stays within 120 ms of its bound without witnesses.

## On a quiet machine

`7c3033ae`, a plain release build, on 32 cores. The two graphs ran side by side on 16 cores each, at 3,000 transactions a second, with 3,000 terminals and 2 million records.
The peak runs had the whole machine, and were `tidemark bench --fault` at 25,000 a second with 30,000 terminals. Each fault lasted 10 s, and **each case ran once**. The invariants held.

| case | dense | cluster | aim |
| --- | --- | --- | --- |
| `"refuse"`: CNSHA to SGSIN cut, one way, or flapping; all Asia to Europe links. Bookings refused | 0.0% in each | 0.0% in each | under 0.5% |
| `"refuse"`: CNSHA 500 ms slower. The others' bookings over 100 ms | 0.0%, but 1.6% refused | 0.0%, none refused | under 2% |
| `"carry"`: CNSHA cut off; NLRTM killed. The others' refused | 1.3%; 3.1% | 0.6%; 0.3% | under 5% |
| `"carry"` at peak: CNSHA cut off on dense, NLRTM on cluster | 6.2% | 0.8% | under 10% |
| `"carry"`: Asia's four; Europe's four split off. Refused on the larger side | 4.5%; 1.7% | 2.9%; 1.8% | under 10% |
| No fault, 6 s: bookings' p99 under `"refuse"`; `"carry"` | 10 ms; 8 ms | 10 ms; 8 ms | no more |
| The same for replans | 585 ms; 659 ms | 546 ms; 618 ms | at most 120 ms more |

Every aim is met in these cases. Only two of the 14 ports were tried as the lost one. The slow port's refusals were `55T01`, and are probably the first moment that is described below; they were not traced.
In the peak run on dense, the bookings that were answered had a median of 13 to 33 ms in each second of the cut. The machine's host was short of cores in that run, so how much of that is the outage's is not known.

## After the marks went out in rounds

`d253b174`, a plain release build. The table was run again at 1,000 a second, with 600 terminals and 400,000 records, on 32 cores under a load of 100. Each fault lasted 10 s and ran once, and the invariants held.
The row with every port has one node a site, and the others three.

| case | dense | cluster | aim |
| --- | --- | --- | --- |
| `"refuse"`: a link cut, one way, or flapping; all Asia to Europe links. Bookings refused | 0.0% in each | 0.0% in each | under 0.5% |
| `"refuse"`: CNSHA 500 ms slower. The others' over 100 ms | 0.2%, and 1.6% refused | 0.2%, none refused | under 2% |
| `"carry"`: each of the 14 ports cut off in turn. The others' refused | 0.0 to 2.8% | 0.0 to 1.6% | under 5% |
| `"carry"`: NLRTM killed; CNSHA unheard; CNSHA deaf | 0.0%; 0.5%; 0.0% | 0.0%; 2.0%; 0.0% | under 5% |
| `"carry"`: Asia's four; Europe's four split off | 2.3%; 0.1% | 0.4%; 0.0% | under 10% |
| No fault: replans' p99 under `"refuse"`; `"carry"` | 594 ms; 694 ms | 520 ms; 621 ms | at most 120 ms more |

## At peak

The same build on a quiet machine with 32 cores: `tidemark bench` on dense at 25,000 a second, with `--fault`. Each fault lasted 8 s and ran once. After every one the invariants held,
the bookings matched the answers, and no sampled booking had used a stale plan.

| fault | the others' bookings refused: `"refuse"` | `"carry"` | last refusal after the repair |
| --- | --- | --- | --- |
| CNSHA's leader killed, and then SGSIN's paused for 3 s | 0.0% | 0.0% | no port went over 0.6 s without a write |
| CNSHA cut off | 76.9% | 5.9% | within 2 s |
| CNSHA killed | | 4.8% | within 1 s |
| NLRTM killed | 42.3% | 3.6% | within 1 s |
| SGSIN paused | 59.9% | 6.6% | within 3 s, as the backlog is shed |
| Asia's four split off | 81.1% | **11.8%** | within 1 s |

The last column counts seconds with 50 refusals or more, of any kind of transaction. Nodes peaked at 307 to 343 MiB.

**Refusals rise with the load, and a region passes 10%.** All of them are `55T02`. CNSHA replans 160 times a second, mostly on the voyages that most bookings read, and an intent is open for about 150 ms.
So about a quarter of the reads of its plans meet one, for as long as the outage lasts. I thought of sending each intent only just before its turn. But by the phases' lengths, a replan waits
90 ms for its receipts and only 50 for its turn, and the share in doubt grows as the logarithm of the sum. That would save about a seventh, so it was not built. Nor would summaries of
early rows help this workload, whose bookings read the `revision` that every replan changes.

At `246675ab`, three more faults held the invariants at peak. With all links between Asia and Europe cut under `"refuse"`, nothing was refused and bookings' p99 was 8.3 ms.
CNSHA's leader killed and started on an empty disk broke only the 72 requests that were on its connections. CNSHA cut off, with SGSIN's leader killed meanwhile, cost the others 5.8% under `"carry"`; that run had the change below.

### What `"carry"` costs at peak with no fault

Every intent went to seven witnesses in packets of its own, and each sent a receipt back in another. At 1,000 replans a second that is up to 14,000 packets, beside about 7,000 for all the marks.
A profile showed no single function, only more wake-ups and entries. So a site whose late clock takes every step now leaves its intents to the next mark, at most 25 ms away. Their receipts then come back together too.

| dense, 14 s, one run each of one program | CPU a transaction | bookings: p50, p99 | replans: p50, p99 |
| --- | --- | --- | --- |
| `"refuse"` | 570 us | 3.3, 8.5 ms | 441, 560 ms |
| `"carry"`, each intent at once | 667 us | 4.2, 12.1 ms | 529, 660 ms |
| `"carry"`, intents go with the marks | 583 us | 3.3, 9.1 ms | 524, 653 ms |

**The second row overstates the gain.** It was the first run on its machine, whose host withheld a quarter of a core meanwhile. The next run on that same cluster took 626 us and had a p50 of 3.7 ms, with a node being rebuilt.
On a crowded machine with one node a site, the change saved 6% of the bytes between sites, and CPU in only one of three pairs of runs.

## Checks

- `crates/model/src/witnesses.rs` has 2.0 million states with two witnesses and two intents, and 0.44 million with three and one. It finds all ten planted mistakes.
- `simulate --carry` has two lanes and frequent cuts. Half of its seeds also change the placement or retire a site. Six planted mistakes were each caught
  within 19 seeds. Seeds did not find two more in the few minutes that they were given: trusting a closing that has not come, and forgetting without a floor. They
  need a holder that is behind all witnesses, so a script stages that.
- `verify --counters 4 --lanes on --outages carry` kept all 17 promises under all 20 kinds of fault, with each of two seeds.

## What went wrong

- During a change of placement, every fragment with any holder at first needed an intent. A site that was handing over then refused writes to its private
  rows for want of witnesses. The writer now goes by the placement that its holders could still be reading by.
- A fragment's move to the late lane waits for its witnesses, and the lanes could join meanwhile. The move was then made with no late lane, and the leader spun.
- A planted mistake that lengthened the proof of contact was never caught. A peer is silent 450 ms after its last answer whatever the proof says, so the
  simulator could not see it. A unit test pins the proof's length instead.

## What is left

- **A new leader lifts its standing fences**, so its replans are refused until a lost peer is back. They could be kept in the log, as late terms are.
- **A table's first write needs a grant**, so it is refused during an outage.
- **Under `"refuse"`, `suspend` frees only late tables.** The standing fences were lifted when the peer fell silent.
- **A port that gets 500 ms slower at once is silent for longer than 450 ms**, and writes are refused for that moment.
- Of the 1,500 seeds from 1000, at about `de9fcf27`, `simulate --carry --seed 1766` fails `Progress`: with no fault, a block loses three times. Its COMMIT waits
  for the late clock to reach its own arrival, which ends its lease, and not for any intent. Whether that needs `"carry"` or only two lanes is not known.
