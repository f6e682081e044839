# The figures of `90068c93` and before

These were the manual's figures until [later ones](cost-of-format-12.md) replaced them. They were taken by [the same method](../docs/performance.md#the-method), with
`tidemark bench dense --warmup 8 --seconds 12` unless they say otherwise. Times are in ms, and **bold** figures miss their target. Where the cores waited over 30 s in all for the host, the p99 reached 875.

## Bookings at peak

Plain builds of `90068c93` and of `d723344f`, from before the work on speed, ran that command in turn, three times each.
The host was quiet: the cores waited under 4 s for it in every run. Nothing was refused, no sampled booking used a replaced plan, and
the invariants held. **Every target in this section is missed,** but for the CPU that request ids cost.

| on `dense` | target | `90068c93` | `d723344f` |
| --- | --- | --- | --- |
| bookings, p99 | 5 | **8.8, 8.7, 9.8** | 17.0, 10.9, 11.0 |
| their median | 2.5 | **3.4, 3.4, 3.4** | 5.9, 5.6, 5.4 |
| their p99.9 | 10 | **15, 18, 17** | 25, 18, 19 |
| CPU, µs | 370 | **592, 583, 582** | 739, 737, 748 |
| replans, p99 | | 563, 557, 554 | 331, 330, 329 |
| quotes, p99 | | 45, 44, 45 | 40, 40, 40 |
| age of the copies read, p99 | | 105, 104, 104 | 100, 100, 99 |
| the largest node's memory, MiB | 200 | **270, 284, 267** | 244, 285, 272 |

- Quotes are slower, and so are replans, which now [wait for their holders](../docs/freshness.md).
- Memory is the highest `VmHWM` of any node, over the whole command.
- After each run, an unpublished skeleton in C of the same 42 processes, with real syncs but no SQL, gave a median of 1.2 to 1.3, a p99 of 2.3 to 2.6
  and 145 to 157 µs. That is about this machine's limit.

**Part of the gain exists only where sites share a machine,** since each then [keeps to its own cores](../docs/sizing.md#several-sites-on-one-machine).
In [one short trial](where-a-booking-waits.md#each-change-taken-out-again), turning that off took the median from 3.8 to 4.4, and
the p99 from 10.0 to 23.6. This build has not been timed on separate machines.

The same build ran three times with each of these options, and `--warmup 4 --seconds 8`. Nothing was refused.

| option | target | booking p99 | median | p99.9 | CPU, µs | replan p99 | quote p99 | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--request-ids` | p99 and CPU within 15% | **11.8**, 8.7, 9.4 | 3.5 to 3.6 | 15 to 36 | 614 to 626 | 545 to 561 | 44 to 46 | 251 to 271 |
| `--rate 50000` | a p99 of 25, even at 75,000 | **42, 66, 52** | 8.6 to 9.2 | 76 to 123 | 472 to 475 | 738 to 782 | 64 to 72 | 296 to 309 |

The journal says [where a booking waits](where-a-booking-waits.md), and [where the CPU goes](where-the-cpu-goes.md).

### The guided build

`./run package` ships the guided build. **It was last timed at an earlier commit,** `e6ec3fc9`. In [three runs](guided-build.md#measured)
it had a p99 of **8.0 to 8.6** and a median of **4.8**. It took **491 to 501** µs, which was 11 to 14% less than that commit's plain build.

## Other styles of booking

These are plain builds on `dense`, with `--style`. `careful`, `orm` and `locking` send a booking a statement at a time. We blamed those round trips for filling the machine, which [was wrong](many-machines.md#blocks).
The rows of `orm` and `locking` are of a build that did not wait for late rows. [That wait](cost-of-the-fixes.md) adds over 130 ms to their median today, since they read how much room a partner has.
**Every target is missed.** Only the first row is of `90068c93`, in two runs with `--warmup 8 --seconds 8`. The rest are
[single runs](blocks-at-peak.md#the-second-attempt) of 5 or 6 s, on builds from shortly before it.

| style | offered a second | done | target | booking p99 | median | refused |
| --- | --- | --- | --- | --- | --- | --- |
| `careful` | 25,000 | all | 25 | **51, 73** | 11, 13 | none |
| `careful`, on two other hosts | 25,000 | | 25 | **520; 2,572** | 56; 149 | none; 83 |
| `orm` | 15,000 | | 250 | **943** | 68 | 1 |
| `orm` | 25,000 | 22,350 | 250 | **never** | 756 | 7,344 |
| `locking` | 25,000 | 18,332 | 250 | **never** | 8,626 | 19,285 |
| `wide` | 25,000 | all | 300 | **502** | 173 | none |
| `mixed`, its plain bookings | 25,000 | | 20 | **72** | 7 | 2 |

On a host that kept the cores waiting, `careful`, `orm`, `locking` and `mixed` all collapsed. At lower rates, with 3 million records and 6,000 terminals,
[a much earlier build](past-runs.md#bookings-sent-a-statement-at-a-time) gave `careful` 13 to 17 at 10,000 a second, and `orm` and `locking` 158 to 167 at 5,000.

## One site alone

One site of three nodes took only writes, on builds from shortly before `90068c93`. The leader's thread fills, so the target of 50,000 a second is missed.
[The journal](running-ahead.md) has each run, of 3 to 4 s.

| offered a second | done a second | booking p99 |
| --- | --- | --- |
| 30,000, once | 29,800 | 86 |
| 28,000, three times, after only 1 s of warm-up | 24,600 to 28,000 | never |
| 36,000 to 50,000, eight times | **27,100 to 32,100** | never |

## A hundred ports

These are 300 nodes with 10,000 terminals, on a network made from trade data and a build from shortly before `90068c93`. Each figure is a single run of 8 s:
the first just after the load, and the second after a restart. At 50 a second, a p99 is about the slowest of 110 bookings.
[The journal](a-hundred-ports.md) has the other cases, and what limits each.

| | target | 50 a second | 5,000 a second |
| --- | --- | --- | --- |
| bookings, p99 | 10 | **15**, 9.6 | **27, 27** |
| their median | | 3.0, 2.6 | 4.7, 3.5 |
| replans, p99 | 600, and the wait for holders | **1,247, 1,251** | **1,168, 1,195** |
| quotes, p99 | | 2, 4 | 199, 195 |
| cores | 4; 10 | **8.7, 6.6** | **18.1, 16.7** |

At 25,000 a second the machine is full: **three quarters were done,** and the booking p99 was **5,509** in one run, against a target of 25.

## Other graphs

From here on the builds are older still. The targets are those of the time, and [Past runs](past-runs.md) has the commits.

| | target | `peak` (cluster.toml) | `mutual` | `acyclic` |
| --- | --- | --- | --- | --- |
| bookings, p99 | 15 | 7.7, 7.7, 9.0 | 7.9 | 7.9 |
| their median | | 4.6 to 5.1 | 4.7 | 4.2 |
| replans and leases, p99 | 350, 550, 20 | 330 | 330 | 7.6 |
| quotes, p99 | 50 | 34 | 32 | 1.8 |
| age of the copies read, p99 | 150 with two lanes | 97 | 96 | 355 |
| CPU, µs | 300 | **531 to 617** | **575** | **531** |

These took `--warmup 10 --seconds 15`, or 30 s for `peak`. Nothing was refused, and the invariants held. **Replans did not wait
for their holders, as they do by default,** so on `acyclic` a quarter of the sampled bookings used a replaced plan. With the wait, none did, in
[ten cases](waiting-for-holders.md#figures) that cover every graph and style. Replans then took **510 to 560**, and leases as long as above.
Bookings took 7.6 on cluster.toml, 13.2 on `mutual` and 10.4 to 14.8 on `acyclic`, some on a busy host.

## Other loads

These are on cluster.toml unless they name a graph.

| case | target | booking p99 |
| --- | --- | --- |
| `surge`: CNSHA at four times its load | 30 | 19.3, 16.0, 17.5 |
| `sell-out`: 140,000 records | 100 | 88 |
| `failover`: a leader is killed | 30 | 11.4. Writes were back in 70, and 75 transactions lost their connection. |
| `exact`, `exact-mutual`, `exact-dense`: bookings read other ports' counts | 150, 170, 160 | 144, 147, 154 |
| `one-lane`, `one-lane-dense` | 134, 609 | 120, **706** |
| `own` and `paper`: the BackEdge paper's fences, and its plan | | 342, 508 |
| `quiet`: 500 a second | | 5.6, with 2.8 cores. An idle cluster takes 0.84. |
| `triple`: 75,000 a second | 100 | **295**, with 0.9% of bookings refused |
| 100,000 a second | 100 | **75,500 were done, and the rest refused.** |

In [workloads/hot-row](../workloads/hot-row), 32 clients that took one row with `FOR UPDATE` committed **392** to 506 times a
second, against a target of 500. A compare-and-set on one group row, from 8 clients at each of four ports, won 620 to 653 times a
second.

## 600 million records on 42 machines

Each node had a virtual machine with 4 cores and a budget of 1 GiB, with TLS and SCRAM everywhere. The page cache was held to
about 500 MiB, so the data did not fit in memory. Four more machines drove the peak load on `dense`, and each cell has the lowest
and the highest of them. [The journal](past-runs-at-scale.md#what-was-run) has the commands.

| window | booking p99 | p99.9 | replan p99 | refused |
| --- | --- | --- | --- | --- |
| 5 minutes | **16 to 30** | 22 to 45 | 332 to 339 | none |
| 75 minutes | **21 to 29** | 31 to 49 | 335 to 344 | 924 of 112 million, in a few bursts of unknown cause |

The invariants held after both. The long run took 1,140 µs of CPU a transaction, and no node passed 686 MiB. Loading took under
400 s.

### Faults at full size

With all 42 machines losing power at once, and restarted about 10 s later, the invariants held and the bookings matched the
answers given. These faults were made once each, on cluster.toml with one lane, while [`tidemark verify`](../docs/verify.md) recorded its
own clients. None of its 191,024 acknowledged writes was missing.

| fault | what it cost |
| --- | --- |
| A leader loses power, or is paused | Its port committed nothing for at most 0.74 s. |
| All of NLRTM loses power | 27% of all transactions were refused, until 1 s after the restart. |
| Seven ports are cut from the other seven | 37% were refused, until 2 s after the heal. |
| SGSIN is cut off for 5 minutes | 19% were refused. Every copy was fresh 4 s after the heal. |
| An empty machine replaces a node | It voted within 24 s, and nothing was refused. |
| All 42 nodes restart in turn, in 47 s | Nothing was refused, and 83 of 1.2 million requests lost their connection. |

## How it grows

These are medians of three runs with one lane, on shared 8-core machines, so compare only within a row.
[workloads/growth](../workloads/growth) has the commands, and [Sizing](../docs/sizing.md) has the advice that follows.

| what grows | on | CPU a transaction, µs | booking p99, ms |
| --- | --- | --- | --- |
| Records: 6, 60, 600 million | `cluster.toml` at peak, on 7 machines | 419, 487, 542 | 143, 139, 133 |
| Terminals: 3,000 to 100,000 | the same | 428 to 459, with no trend | 141 to 154; once 183, at 3,000 |
| Nodes in a site: 3, 5 | the same | 443, 569 | 147, 143 |
| Ports: 14, 50, 100 | 1,000 a second at each, on 14 machines | 515, 531, 556 | 90, 128, 154 |
| Ports, simulated: 14, 50, 100, 333 | 200 bookings a second at each; up to 999 nodes | | 86, 122, 114, 143 |

The p99 rises with the ports because all share one period, which the longest trip anywhere sets.
