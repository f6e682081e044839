# The operator's jobs at full size

**No answer was wrong, and only the writes on their way from a destroyed port were lost. But the promise of progress broke, and at peak a fill, an index or a foreign key on a large table takes an hour or more.**
The busiest port had no CPU to spare on these machines. It refused 58% of its bookings over 17 minutes, and all ports 11%.

## The question

With 600 million records on 14 ports, at peak (25,000 a second) and with request ids, do the operator's jobs finish, and does every promise hold?
One machine has no room for 42 such stores, is full at that rate before any job begins, and cannot lose power in part. The smallest cluster that can say has a machine for each node, as the manual sizes it, and some more to drive it.

## The method

A release build of `9a2b4ce6`, without link-time optimisation, ran `dense` with TLS, injected delays, default settings and one standby. Each of the 42 nodes had a virtual machine of 4 cores, and 11 more ran the 30,000 terminals and the commands.
Only 1 to 2% was stolen, but tunnels took about half a core at a busy leader. In a loop of Python, the machines of the busiest port, CNSHA, were 1.3 to 1.9 times slower than three other leaders'.

A port had 34.3 million `slots` and 8.6 million `bookings`. [`bench --hosts`](../workloads/freight/hosts/README.md) ran for 1,020 s, with `verify --beside` for 980 of them, and again for 110 s around the port's loss.
**This is one run, and the jobs overlapped,** so what bookings felt cannot be laid to one job. Three leaders were killed for 10 s each, and all of NLRTM lost power for 10 s.

## The jobs

Bookings are those of all ports. Their times, in ms, are the median second's p50 and p99 among those that were answered.

| job | took | rate | bookings meanwhile: times; refused | faults, and why the last were last |
| --- | --- | --- | --- | --- |
| None, in the first minute | | | 11, 77; 0.3% | All refusals were at CNSHA. |
| An empty disk at CNSHA, 1.1 GB | 7.3 s until it voted | 150 MB a second | 13, 414; 7% | CNSHA refused 37%. |
| `apply`: a copy of CNSHA's `bookings` | **not ended** in 586 s; undone in 2 s | **2,500 rows a second:** an hour, before the feed and the ids | 16, 308; 7%, with `check` | It went on after its writer's leader was killed, and after its holder lost power. |
| `apply`: 2 million rows of a small port, to two holders | 180 s | 14,000 to each | 12, 327; 8% | |
| `check`, of 845 million rows | 524 s, and **exit 1** | 1.6 million | 36, 468; 11%, with the fill and an index | Twelve ports agreed. CNSHA went on under its new leader, but left out the killed node. NLRTM was last: it began again after the power cut, and left out eight owners. |
| `backup`, of 605 million rows and their ids, 15 GB | 464 s; `restore --check` 14 s | 1.3 million | 23, 659; 14% | No fault struck it. KRPUS was last, and we do not know why. |
| PostgreSQL's first copy, of 17 million rows | 89 s | 190,000 | 27, 692; 17% | After the load had ended, its checksums equalled the owners'. |
| `pg_dump` of one port's `slots` | 98 s | 350,000 | the same | |
| NOT NULL on all `bookings` | 515 s. Half of the ports took 270, and 90% 476. | 17,000 to 91,000 at a port | 26, 722; 15% | It outlasted two killed leaders. The busiest ports were last, since their steps are small and wait in line. |
| CHECK on all `slots` | **not ended** in 278 s; cancelled | 8,100 to 137,000: 70 minutes | the same | It took turns with the NOT NULL. On a million rows at one port, one took 154 s. |
| A foreign key on a home table of 4 million rows | **not ended** in 440 s; cancelled | **150,** and 410 alone; 19,000 with no load | the same | None of 8,280 writes to the table failed. A second try outlasted the port's loss, and was at 3.5 million when we stopped. On 20,000 rows it took 4.6 s, and on `bookings` it got `0A000` at once. |
| An index on all `bookings` | **not ended** in 424 s; dropped | 1,300 to 13,000 at a port: nearly two hours | the same | No count went back at the killed leader or the power cut. |
| An index on a million rows at one port | about 240 s, of which 45 had no load | **430** at peak | | A unique one on 20,000 rows took 3.1 s. |
| The power cut | ready 1 s after its start | | 27, 681; 38% for 15 s | `outages` was `"refuse"`. |
| `retire --lost` at the standby, after USLAX's machines were destroyed | 23 s | | Up to 5,500 transactions a second were refused, for 18 s. | |

Around that loss, 16 more terminals sent 5,103 requests to USLAX, and repeated them all at the heir. **Each took effect once.** All 732 that were answered under `await_standby` were kept.
Three of the other 4,355 answered ones were lost, all from the last 41 ms. At the heir two of the three counts of sold slots agreed. Our scan for the third ran into the default timeout.

| phase, on the nodes' 168 cores | computing | sending | disk: working; waiting | other kernel work | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- |
| The load, 295 s | 34% | 2% | 2%; 2% | 2% | 1% | 58% |
| Peak, with no job | 20% | 5% | 3%; 4% | 5% | 1% | 63% |
| Peak, with most jobs at once | 26% | 4% | 2%; 3% | 5% | 2% | 59% |

So most cores were idle, but not the leaders' threads. With no job, those of the four busiest ports ran for 70% of the time, and the smallest port's for 51%. We computed no limit for each job.

## The history

It has 124,449 attempts on the lists, 66,070 on tags and 32,754 on counters. **The judge found 16 promises kept, and progress broken,** in 2,083 of 179,803 checks when all time without a fault was called calm.
With only the first minute called calm there were 7. The three that it explained were `55T02`, before any job or fault. The invariants held afterwards, and none of 190,927 sampled bookings used a stale plan.
In a copy of the record we took one answered append out of every read, and the judge reported a transaction that had missed it.

`verify` did not finish its last reads at ESVLC, since it waits for every index, and ours was being built there. That left three promises `untested`.
We read that port's feeds of tags and counters two minutes later, added them to the record, and marked it complete. The figures above are of that record.

## What broke

| what | the measurement | the cause |
| --- | --- | --- |
| **A port at its limit does far less than its best, and bookings bear it.** | CNSHA committed 2,100 to 2,200 writes a second at the start of both windows. Later it committed 1,300 with no job running there, and 1,140 beside `check`, and refused 74% and more of its bookings with `53T01`. A new leader did not cure it. A pause in the load did, for under a minute. | Not found. Its thread ran 87% of the time, over half of that in transactions, with the same profile as SGSIN's, which kept up. |
| **A busy port starves its fill.** | 2,500 rows a second, against a pace of 30,000 | By reading: `Fills::poll` takes one step of 256 rows, and none while the scheduler has work. |
| **An index or a foreign key can go at 256 rows to a round trip.** | 410 to 430 rows a second on tables that bookings do not write, and 4,200 on `bookings` at the port that had 430 | By reading: a busy site takes small steps, also where each waits for the clock. A foreign key's steps have since become four times as large. |
| **A small index waits for a large one.** | One on another table built no row for 200 s, until the large one was dropped. | `build_indexes` lets only validations take turns. `small_index_waits_behind_large_one` shows it. |
| **`check` begins again** when all of a port's nodes restart, and during a retirement. | NLRTM went from 44 million to 0. A second `check` went back to 0 twice during `retire`, and had not ended when we stopped. | Not looked for. |
| `verify --beside` waits for indexes that are not its own. | See above. | `read_everything` asks for all of `tidemark.indexes`. |
| `verify --judge` panics on a row whose list is empty. | Seen in a rehearsal, with a planted error. | `judge/lists.rs` takes its first item. |

None of these is fixed.

## Other ports' request ids

We measured ranges of keys in each store's files, before and after 13.2 million writes. [The sizes](../docs/sizing.md) hold, and now say what a standby needs in all.

| node | grew by | for each write | the manual allows |
| --- | --- | --- | --- |
| The smallest port, for others' ids | 402 to 450 MB, evenly over the run | 31 to 35 bytes, or 38 to 43 GB in 25 hours at peak | 45, and names 32 and 40 GB |
| The same, for its own | 41 MB | 146 | 200 |
| A standby, for its port's | 278 MB | 280 | 105, and that port's own |

The higher figure counts all that we could not assign to an owner. That first node's whole folder grew from 1,055 to 1,648 MB. The largest node took about 1.75 GiB of its budget of 4.

## What was not run

A restore, a continuous backup, a reseed, a cut link, `outages = "carry"`, a fault during the backup or a first copy, ids that expire, each job alone, and faster machines or an optimised link of the program.
The history ends before the port's loss, since `verify` cannot judge one.
