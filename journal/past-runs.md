# Past runs of the freight workload

This has the latest runs one by one, and those that they replaced, each with its commit. [The manual](../docs/performance.md) has the current figures.

The figure that matters is the p99 of a booking, on the freight workload (`workloads/freight`) with 6 million records.
[scale.md](past-runs-at-scale.md) has 600 million on separate machines.

## At `ec3fe498` and `e89ab7ed`

These are the single runs behind the manual's figures, and those that it has no room for. Times are in ms. *Waited* is how long the 32 cores waited for their host
during the whole command, in seconds and summed, by `steal` in `/proc/stat`. Each series had a fresh machine, on which its builds ran in turn. The invariants held in every run.
`e89ab7ed` adds `a3a61551`, which keeps slow blocks from piling up.

### The main job

`tidemark bench dense --warmup 8 --seconds 12`. The guided build ran before the plain one in the second round, and after it in the others. It saved 24, 19 and 18% of the CPU.

| series | build | median | p99 | p99.9 | CPU, µs | memory, MiB | waited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | `d723344f` | 9.3, 5.4, 5.6 | 39.5, 12.0, 12.6 | 61, 19, 20 | 736, 765, 733 | 273, 248, 241 | 14.7, 0.5, 1.8 |
| | `ec3fe498` | 3.1, 3.0, 5.5 | 7.6, 7.5, 13.5 | 14, 13, 19 | 631, 599, 665 | 251, 233, 228 | 0.5, 0.4, 53.9 |
| | the same, under `d723344f`'s driver | 3.2, 3.0, 4.6 | 11.0, 7.2, 12.6 | 31, 12, 17 | 636, 599, 648 | 245, 228, 229 | 0.4, 0.3, 40.3 |
| | the skeleton in C, six times | 1.1 to 1.5 | 2.1 to 3.3 | | 140 to 158 | | |
| second | `9bfbbbc` | 346, 305, 317 | never | never | 1,085, 1,109, 1,108 | 251, 275, 273 | 14.2, 0.9, 0.6 |
| | `d723344f` | 5.7, 5.3, 5.4 | 16.0, 10.8, 11.1 | 24, 16, 18 | 697, 723, 739 | 240, 273, 252 | 2.3, 0.7, 1.3 |
| | `ec3fe498` | 2.9, 2.9, 2.8 | 7.1, 6.7, 6.5 | 11.7, 10.0, 10.3 | 598, 581, 560 | 244, 238, 227 | 0.4, 0.5, 0.2 |
| | guided `985ae5b7` | 2.5, 2.5, 2.5 | 5.8, 6.1, 5.6 | 10.8, 9.3, 8.3 | 452, 470, 457 | 226, 220, 226 | 0.5, 3.7, 0.3 |

The new driver keeps to the cores that nodes leave free, and the nodes of `d723344f` leave none. So for equal terms the new nodes got the old driver, and not the other way round.
It started transactions 3.5, 1.5 and 2.8 ms late at p99, against the new one's 0.7, 0.7 and 1.7.

In the first series, central PostgreSQL's runs waited 12, 4 and 31 s, and Tidemark's beside them 0.8, 0.6 and 64.

### Blocks at 25,000 a second

In the third series, the three styles followed each other on one cluster, with `--warmup 5 --seconds 6`. Its host was too busy to compare the builds.
In the fourth, each run had a fresh cluster, with `--warmup 8 --seconds 5`.

| series | style | build | done a second | median | p99 | bookings refused, % | waited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| third | `careful` | `ec3fe498` | 16,915, 17,072, 12,033 | 3,838, 4,882, 9,085 | never | 22, 33, 37 | 149, 252, 252 |
| | | `e89ab7ed` | 24,118, 24,744, 24,913 | 138, 245, 157 | never | 2, 4, 2 | 132, 14, 9 |
| | `orm` | `ec3fe498` | 11,101, 9,487, 17,234 | never, never, 10,134 | never | 58, 52, 45 | 168, 240, 33 |
| | | `e89ab7ed` | 10,057, 19,492, 21,764 | never, never, 1,151 | never | 64, 50, 44 | 308, 25, 0.5 |
| | `locking` | `ec3fe498` | 15,484, 16,745, 15,968 | never, 12,648, 11,395 | never | 50, 50, 48 | 79, 60, 38 |
| | | `e89ab7ed` | 15,109, 14,511, 21,473 | never, never, 1,367 | never | 69, 69, 49 | 231, 264, 0.3 |
| fourth | `careful` | `d253b174` | 21,381, 23,801, 24,891 | 592, 310, 42 | never, never, 456 | 15, 4, 0 | 48, 1.8, 0.8 |
| | | `ec3fe498` | 24,839, 24,557, 25,085 | 60, 36, 42 | 1,447, 2,693, 498 | 0 | 2.2, 0.8, 1.3 |
| | | `e89ab7ed` | 20,996, 24,496, 25,064 | 1,508, 42, 21 | never, 1,026, 680 | 20, 0, 0 | 28, 2.6, 1.7 |

`d253b174` is from just after `90068c93`, whose p99 was 51 and 73 on another host. So the host seems to decide more than the build: `careful` takes 900 µs or more here, and the cores are full.

**One sampled booking was counted as using a replaced plan,** in the second `locking` run of `ec3fe498`. No fault was made. Only the count was kept, so whether the product or the count is wrong is not known.
Three of the `locking` runs also had 5 to 10 answers of `40003`.

### The other cases

Request ids, `mixed` and 50,000 a second followed each other on one cluster, and `exact` and `wide` on another, with `--warmup 5 --seconds 6`.
The first three waited 39, 6 and 5 s in their first round, and under 1 s in the others. `mixed` had one `55T02` in each of two runs. `exact`, `wide` and the large networks waited under 3 s.
The single site waited 10, 0.6 and 0.2 s, and its largest node reached 569 to 613 MiB. Of the six clusters with faults, one waited 75 s and the others under 5, and their largest nodes reached 271 to 317 MiB.

## At `90068c93`

Times are in ms, and **bold** figures miss their target.
Plain builds of `90068c93` and of `d723344f`, from before the work on speed, ran `tidemark bench dense --warmup 8 --seconds 12` in turn, three times each.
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
the p99 from 10.0 to 23.6. That build was not timed on separate machines.

The same build ran three times with each of these options, and `--warmup 4 --seconds 8`. Nothing was refused.

| option | target | booking p99 | median | p99.9 | CPU, µs | replan p99 | quote p99 | memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--request-ids` | p99 and CPU within 15% | **11.8**, 8.7, 9.4 | 3.5 to 3.6 | 15 to 36 | 614 to 626 | 545 to 561 | 44 to 46 | 251 to 271 |
| `--rate 50000` | a p99 of 25, even at 75,000 | **42, 66, 52** | 8.6 to 9.2 | 76 to 123 | 472 to 475 | 738 to 782 | 64 to 72 | 296 to 309 |

### Other styles of booking

These are plain builds on `dense`, with `--style`. `careful`, `orm` and `locking` send a booking a statement at a time, and those round trips fill the machine.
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
[a much earlier build](#bookings-sent-a-statement-at-a-time) gave `careful` 13 to 17 at 10,000 a second, and `orm` and `locking` 158 to 167 at 5,000.

### One site alone

One site of three nodes took only writes, on builds from shortly before `90068c93`. The leader's thread fills, so the target of 50,000 a second is missed.
[The journal](running-ahead.md) has each run, of 3 to 4 s.

| offered a second | done a second | booking p99 |
| --- | --- | --- |
| 30,000, once | 29,800 | 86 |
| 28,000, three times, after only 1 s of warm-up | 24,600 to 28,000 | never |
| 36,000 to 50,000, eight times | **27,100 to 32,100** | never |

### A hundred ports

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

## `careful` at `7c3033ae`, beside `90068c93`

[Single runs on other hosts](blocks-at-peak.md#the-second-attempt) left open whether the changes to blocks had made `careful` slower. Two pairs of plain builds on one quiet host
show a lower median and p99 for the later commit, with 2 to 4% more CPU. They do not separate those changes from the rest, such as the shares of cores. Each is
`tidemark bench dense --warmup 8 --seconds 8 --style careful`, and the later commit ran first in both pairs. Times are in ms, and nothing was refused.

| | booking median | p99 | p99.9 | replan p99 | CPU, µs | the largest node's memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `7c3033ae` | 15.8, 23.3 | 67, 102 | 105, 161 | 574, 608 | 826, 844 | 228, 249 |
| `90068c93` | 11.1, 13.0 | 51, 73 | 86, 229 | 582, 676 | 843, 876 | 267, 268 |

So the [saving of memory](where-the-cpu-goes.md#memory) that shorter runs had shown is not seen here: the later commit's peak is higher. These peaks include the last check of the invariants. The cause was not traced.

## At `e6ec3fc9`

`tidemark bench dense --warmup 8 --seconds 10`, on a quiet host. Times are in ms, and [the guided build's entry](guided-build.md#measured) has each run.

| | target | guided build | plain build |
| --- | --- | --- | --- |
| bookings, p99 | 5 | **8.6, 8.0, 8.1** | **16.6, 10.2, 9.1** |
| their median | 2.5 | **4.8** | **5.1 to 5.4** |
| their p99.9 | | 10 to 11 | 14 to 28 |
| replans, which [wait for their holders](../docs/freshness.md), p99 | | 550 to 558 | 555 to 559 |
| quotes, p99 | | 46 to 47 | 46 to 47 |
| CPU, µs | 370 | **491 to 501** | **563 to 573** |

All three targets were missed. Nothing was refused. The guided build also ran once with each of these options:

| options | target | booking p99 | median |
| --- | --- | --- | --- |
| `--style careful` | 25 | **57** | 10 |
| `--style orm` | 250 | **never**: 7,089 transactions got `53T01` | 163 |
| `--rate 50 --records 500000 --terminals 1000` | 5 | 3.3, in a run of only about 500 transactions | 1.5 |

## At `8edc7fa`

Commit `8edc7fa`, with all 42 nodes on [one 32-core machine](#how-it-was-measured), syncs on, 30,000 terminals and 25,000 transactions a second:
`tidemark bench GRAPH --warmup 10 --seconds 15`. Times are p99 in ms, each figure is one run, and the worst counts. **Bold** figures miss their target.
Nothing was refused in this table, and the invariants held in every run of this section. The runs of `8cb1c46` alternated with the others.

| | `dense` | `peak` (cluster.toml) | `mutual` | `acyclic` |
| --- | --- | --- | --- | --- |
| bookings at `8cb1c46` | 44.4, 18.0, 41.6 | 12.8, 10.0, 10.5 | | |
| bookings; the target is 15 | 11.5; on a busier host **17.5, 33.3**, 13.5 | 7.7, 7.7, 9.0 | 7.9 | 7.9 |
| their median | 5.7; 5.9, 6.0, 5.7 | 4.7, 4.6, 5.1 | 4.7 | 4.2 |
| their p99.9; 50 | 20; 30, **92**, 25 | 10, 11, 16 | 15 | 16 |
| at the worst port; 25 | 15; 22, **40**, 19 | 7.9, 8.2, 10.4 | 8.9 | 11.7 |
| replans and leases; 1,200, 350, 550 and 20 | 334 | 330 | 330 | 7.6 |
| quotes; 50. Their median was under 0.8. | 41; 41, **50.4**, 42 | 34 | 32 | 1.8 |
| age of the copies read; 150 where there are two lanes | 100 | 97 | 96 | 355 |
| sampled bookings that used a stale plan | none | none | none | 25% |
| CPU a transaction, µs; 300 | **768; 785, 797, 782** | **543, 531, 617** | **575** | **531** |
| the same at `8cb1c46` | 873, 824, 877 | 678, 629, 653 | | |
| a node's memory, MiB, and at `8cb1c46` | 145; 129 | 117; 109 | 125 | |

`dense` had two more runs beside those of `8cb1c46`, but our script cut their figures off. So it had three more on a second machine, whose host
was busy: its virtual CPUs waited 21, 11 and 4 s for real ones in those runs. The p99 still follows the host there. Four earlier runs of nearly the same settings on quiet hosts, with code between `6783f30` and `7e7c406`,
gave 10.9, 10.2, 9.1 and 8.9, with 614 to 662 µs. The outside driver, which uses pgbench, confirmed `dense` at `8edc7fa` in one run: bookings 10.6, replans 329, 737 µs, nothing failed, and no violation.

| case, on cluster.toml unless stated | target | measured | at `8cb1c46` |
| --- | --- | --- | --- |
| `surge`: CNSHA at four times its load | 30 | 19.3, 16.0, 17.5 | |
| `exact-dense` | 160 | 154 | |
| `one-lane` | 134 | 120, with 448 µs | 136, with 492 µs |
| `quiet` | | 5.6, with 2.8 cores | 5.8, with 4.2 cores |
| `idle` | 1 core | 0.84 | 0.86 |
| `triple`: 75,000 a second | 100 | **295**, with 0.9% of bookings refused and 283 µs | |
| 100,000 a second | 100 | **75,500 done and the rest refused.** Before nodes shed load as they do now, all were done, with a p99 of 1,100. | |
| one site, offered 27,000 writes a second | 50,000 | **about 21,000 done**, and the rest refused | |

The journal says [where the CPU goes](cost-of-a-transaction.md), and why the last three miss.

## What the fixes since `a4fe59d` cost

`workloads/freight/targets.sh dense`, on release builds of `a4fe59d` and a later commit in turn, three times each, on virtual machines with 32 cores:

| series | commit | a booking's p99, in ms | CPU of the servers for a transaction, in µs |
| --- | --- | --- | --- |
| first | `a4fe59d` | 16.0, 10.3, 9.4 | 746, 711, 690 |
| | `81ea197` | 10.4, 13.6, 9.3 | 727, 747, 709 |
| second, on a slower host | `a4fe59d` | 50.9, 49.0, 875* | 861, 855, 816* |
| | `7c9b5e7` | 66.8, 56.5, 149* | 816, 820, 753* |
| third | `a4fe59d` | 11.0, 9.6, 271* | 762, 700, 717* |
| | `7c9b5e7` | 9.4, 9.4, 158* | 715, 721, 613* |
| fourth | `a4fe59d` | 9.8, 10.0, 9.5 | 686, 700, 686 |
| | `74e1ff8` | 15.0, 9.3, 9.4 | 748, 713, 716 |
| fifth | `a4fe59d` | 9.0, 9.1, 9.6 | 697, 662, 708 |
| | `8a60b24` | 10.1, 12.6, 12.0 | 734, 751, 750 |
| sixth, on a busy host | `a4fe59d` | 15.3, 45.0, 419* | 749, 762, 756* |
| | `a5c2d1e` | 26.3, 61.5*, 42.8 | 714, 728*, 678 |
| seventh, against a later start | `e5d60b4` | 27.9, 12.1, 11.1 | 707, 713, 749 |
| | `a5c2d1e` | 18.1, 10.9, 28.3 | 708, 733, 743 |

A star marks a run whose cores waited over 30 s in all for the host. No booking was refused, and the invariants held in every run. With cores to spare, the differences in the first four series are
smaller than those between runs, except that the fourth shows about 4% more CPU for a transaction.
The fifth shows about 8% more CPU, and a p99 that is 3 ms higher. That commit [counts every allocation](bugs/uncounted_memory_has_no_backstop.md), which is the likely cause; it was not timed alone.
The sixth is too noisy to give a figure: the medians are 45 and 43 ms, but the later commit was slower in two pairs of three, and its best run had a mean of 8.2 ms against 5.8.
The seventh shows no difference, beyond that between runs, from the fixes since `e5d60b4`.
In the second series, close to saturation, the later commit was slower: a booking's mean was 18 and 15 ms, against 10. That was not traced.
What became dearer is [a change of the schema](fencing-the-schema.md#what-it-costs).
Each entry in [journal/bugs](bugs) gives the cost of its own fix.

## With two lanes

These figures are older. They are kept for the cases that have not been repeated since.

Commit `fd8c015`, with all 42 nodes on [one 32-core machine](#how-it-was-measured), syncs on, 30,000 terminals and 25,000 transactions
a second. Times are p99 in ms. Each figure is one run with a 10 s window, and the worst counts. **Bold** figures miss their target.
Nothing was refused in this table, and the invariants held in every run of this section. `workloads/freight/targets.sh CASE` repeats a case, with a longer window.

| | `dense` | `peak` (cluster.toml) | `mutual` | `acyclic` |
| --- | --- | --- | --- | --- |
| bookings at `6632af8`, which has one lane | 609 | 134 | 215 ‡ | 8.6 |
| bookings; the target is 15 | **24.7, 27.0, 29.5** | 14.0, 9.9, 11.2 | 12.7, **15.6** | 8.5 |
| their median | 6.0 | 5.2 | 5.3 | 4.6 |
| at the worst port; 25 | **52, 38, 35** | **30**, 18, 16 | 25.0, **26** | 9.3 |
| replans; 1,200, 350, 550 and 20 | **1,408, 1,498**, 1,109 | **355, 441, 372** | 548, 465 | 8.6 |
| leases; the same targets | **1,430, 1,520**, 1,128 | **366, 454, 375** | **558**, 481 | |
| replans at `6632af8` | 611 | 136 | | 8.6 |
| quotes; 50. Their median was under 0.8. | 44 | 35 | 34 | 1.8 |
| age of the copies read; 150 where there are two lanes | 103 | 97 | 98 | 357 |
| sampled bookings that used a stale plan; none where there are two lanes | none | **0.09%**, none, none | none | 23% |
| CPU a transaction, µs, and at `6632af8` | 852; 509 | 666; 421 | 722 | 556; 535 |

‡ From [the earlier runs](#with-one-lane-against-the-earlier-targets). `mutual` had two runs, `acyclic` one, and `6632af8` one on each graph.

So in these runs on `dense`, a booking's p99 is a twentieth of what it was, and still twice its target. Replans and leases pay for it with two to three times the wait,
and the servers with about 60% more CPU. The sites chose their lanes once in each run, and did not change them. The outside driver, which uses pgbench,
confirmed `dense` in one run: bookings 27.6, replans 1,063, nothing failed, and no violation.

`dense` was then repeated at `c3e9dad`, alternately with `6632af8` (`tidemark bench dense --seconds 10 --warmup 10`). It was worse than above. Nothing was refused.

| | `6632af8` | `c3e9dad` |
| --- | --- | --- |
| bookings, median | 221, 229, 225 | 6.1, 6.6, 6.1 |
| bookings | 593, 596, 604 | **29.3, 80.4, 48.5** |
| at the worst port | 600, 606, 616 | **35, 91, 63** |
| replans | 596, 600, 609 | 1,161, **1,585, 1,269** |
| how late the driver started transactions | about 2 | 10, 40, 20 |
| CPU a transaction, µs | 501, 530, 505 | 863, 871, 867 |

The machine is nearly full, and the tail rose and fell with the driver's own lateness. These runs do not tell whether the code between the two commits also played a part.
One of them had a stale plan, in 1 of 2,107 sampled bookings.

The other cases had one run each, on cluster.toml unless stated. Those marked † also had [an experiment](lanes-measured.md#the-leaders-thread) that was not kept.

| case | commit | target for bookings | measured |
| --- | --- | --- | --- |
| `sell-out`: 140,000 records | `651945f` | 100 | 88 |
| `exact` | `3e9cd12` † | 150 | 144, with one lane |
| `exact-mutual` | `3e9cd12` † | 170 | 147 |
| `exact-dense` | `3e9cd12` † | 200 | 176 |
| `exact-sell-out`, on dense | `3e9cd12` † | 400 | 306 |
| `wide`, on dense | `3e9cd12` † | 660 | **980**, with one lane |
| `mixed-on`, on a busy host | `cdad8e2` | 80; its exact and spanning bookings 400 | **142**; exact 192, spanning **759**; replans 992; none refused |
| `mixed`, left to choose, on a busy host | `cdad8e2` | 135 if it chooses one lane, and as above if two | **152**, with two lanes; exact 196, spanning **870**; replans 1,030; **3 writes refused** |
| `failover`, over 14 s | `651945f` | 30, and writes back in 500 | 11.4, and back in 70; 75 transactions lost their connection |
| `surge`: CNSHA at four times its load | `651945f` | 30 | **112** |
| `one-lane`: `lanes = "off"` | `fd8c015` | 134, as at `6632af8` | 136, with 7% more CPU |
| `one-lane-dense` | `fd8c015` | 609, as at `6632af8` | **706**, with 7% more CPU |
| `await-holders`, on acyclic, asking about every booking | `fd8c015` | no stale plan | none, where there were 23%; replans 479, bookings 16.4 |
| `checks-on`: scrubbing and comparison run from the start | `fd8c015` | 15 | 9.6 |
| `checks-off` | `cdad8e2` | 15 | **15.6** |

`mixed-off` was not measured. Before `73697b6`, `mixed` collapsed with two lanes. [The journal](lanes-measured.md) says what is known about each miss.

### Since the early lane alternates

These are single runs, unless two figures are given, and not at peak: 12,000 transactions a second on three 8-core virtual machines, with debug assertions. Times are p99 in ms, and nothing was refused.

| case | target | measured | how |
| --- | --- | --- | --- |
| replans on `dense` | 950 | 337, 343 | [The early lane has no tides.](alternating-early-lane.md) |
| replans on cluster.toml | 350 | 332, 331 | |
| `wide`, on dense | 450 | 432, 419 | [A head start at the tide.](head-start.md) Without it, 707 and 607. |
| `exact-dense` | 160 | **168** | |
| `mixed`, which chose two lanes | 80; exact and spanning 400 | 32; 214 and **650** | |
| bookings beside a port that is 200 ms slower, at 8,000 a second | 30 | 15 | [A sick port](sick-port.md), which also has slow disks. |

[Overload](overload.md#refusing-at-once-and-keeping-the-rest-fast) and [rolling restarts](graceful-stop.md) have their figures in the journal.

## Bookings sent a statement at a time

Commit `c90b1d9`, as a release build, with all 42 nodes on one quiet 32-core machine, 3 million records and 6,000 terminals. The outside
driver used pgbench. Times are p99 in ms and include retries. Each figure is one run with a 10 s window, and **bold** ones miss their target.
Nothing failed or was refused in these runs, a booking that lost needed 1.00 retries on average, and the invariants held.

| style, and transactions a second | target | bookings | retried | cancellations; 150 | replans and leases; 400 | bookings at `6632af8`, one run |
| --- | --- | --- | --- | --- | --- | --- |
| `careful`, 10,000 | 50 | 13, 17, 14 | 1% | 8, 9, 8 | 330 | 972 |
| `locking`, 5,000 | 500 | 161, 161, 167 | 11% | 8, 8, 8 | 329 to 330 | never: 4.6% unfinished |
| `orm`, 5,000 | 750 | 165, 164, 158 | 15% | 8, 8, 8 | 328 to 331 | never: 1.5% unfinished |
| `careful`, 25,000 | none | 29, 293, 65 | 2 to 3% | 13, 49, 22 | 332, **417**, 346 | not run |

The last row keeps 25 of the 32 cores busy. [Central PostgreSQL](#postgresql-15) with 900 connections was given 300 transactions a second, for
one run of 25 s in each style on an 8-core machine. Every statement there crosses the network. Its bookings had a median of 500 to 560 ms, and a
p99 of 5.5 s (`careful`), 7.9 s (`locking`) and 9.0 s (`orm`). Up to 0.5% never finished.

On the quiet machine again, with `workloads/hot-row/run` and `workloads/hot-row/two-sites`, in runs of 3 to 4 s:

| case | target | three runs |
| --- | --- | --- |
| uncontended `FOR UPDATE`, at each of six nodes | twice a SELECT | 127 to 164 µs, beside SELECTs of 97 to 133 |
| 32 clients lock one row at the second of two sites | 500 a second | **392**, 506, **424** |
| the same at the first site | | 395, 433, 429 |
| the same at both at once, each reading the other's changing row | | 135 to 160 at each |
| compare-and-set on one group row, 8 clients at each of four ports | 200 a second | 645, 620, 653; no port under 22% |
| the same with one client at each | 200 a second | 204, **197**, **198**; no port under 23% |

The second site is now as quick as the first. Both serve one block for each replicated commit and three round trips to the client, which
take about 2.4 ms here. [The journal](free-rows.md) has the group row beside freight, and [TPC-C](tpcc.md).

## With one lane, against the earlier targets

The rest of this page was measured before there were lanes. It shows what `lanes = "off"` does, and what traffic gets for which lanes do not pay.

![Booking p99 against load](past-runs/p99-against-load.svg)

The data is in [performance.csv](past-runs/performance.csv), a row for each run, and `python3 journal/past-runs/plot.py` draws it.

Commit `a6d8296`, with all 42 nodes on the machine below, 30,000 terminals, and 25,000 transactions a second unless stated.
Times are in ms. Three figures are three runs, and the worst counts. The invariants held in every run.
`workloads/freight/targets.sh CASE` repeats a case; its windows are 10 to 60 s. The runs of `peak` alternated with the baseline's.
The other cases ran on a second machine of the same kind, at `bf24fcf` (marked †) or `669340f`, which have the same code.

| case | | target | measured | met |
| --- | --- | --- | --- | --- |
| `peak` | **booking p99** | 150 | **130, 127, 128** | yes |
| | at the worst port | 200 | 134, 131, 131 | yes |
| | mean | 70 | 46, 45, 46 | yes |
| | refused | none | none | yes |
| | quote p50 and p90 | 2 and 5 | at most 0.5 and 1.1 | yes |
| | lease p99 | 200 | 130, 128, 128 | yes |
| | age of the copies read, p99 | 500 | 228, 217, 218 | yes |
| | CPU a transaction | 300 µs | 455, 436, 422 µs | **no** |
| `acyclic` † | booking p99 | 15 | 8.8, 10.8, 8.6 | yes |
| `mutual` † | booking p99 | 250 | 208, 215, 215; none refused | yes |
| `dense` † | booking p99 | 450 | 597, 598, 602; none refused | **no** |
| `surge` †: CNSHA at four times its load | booking p99 | 300 | 217, 200, 205; none refused | yes |
| `slow`: one port 100 ms slower | booking p99 | peak + the delay: 230 | 231, 242, 241; none refused | **no**, by 5% |
| `doubled`, with 10 ms of jitter | booking p99 | twice peak + the jitter: 270 | 283, 273, 276; none refused | **no**, by 5% |
| `failover`: CNSHA's leader killed | longest time without a commit at any port | 1,000 | 210, 320, 270 | yes |
| | booking p99 over the minute | 750 | 130, 131, 134; 142, 93 and 81 transactions lost their connection | yes |
| `triple` †: 75,000 a second | booking p99 | 250 | 512, 551, 435; none refused, 275 to 279 µs of CPU | **no** |
| `idle` | cores | 1 | 0.72, 0.68, 0.78 | yes |

These had one run each:

| case | commit | target | measured | met |
| --- | --- | --- | --- | --- |
| [`overload`](overload.md) | `669340f` | goodput over 80% of the best | 99,000 of 110,000 offered; 93,000 of 220,000 | yes |
| | | the excess is refused at once | Most of it queued. A quote's median was 0.9 s and 16 s, and only 6,044 and 30,104 got `53T01`. | **no** |
| `own`: `fences = "own"` | `669340f` | | booking p99 342; none refused | |
| `paper`: the paper's plan | `a6d8296` | | booking p99 508; none refused | |
| `quiet`: 500 a second, no skew | `669340f` | | booking p99 116; 46% took under 10 ms | |
| no contention, low rate | before `faefc5f` | local time, or 1.2 times the plan's | 1.3 to 3.8; at worst 1.18 times | yes |
| [one group row from four ports](hot-group-rows.md) | before `faefc5f` | 5,000 a second, no `40001` | 7,584, and none | yes |
| bytes between ports | before `faefc5f` | | 1.9 MB/s; 2.5 with the paper's plan | |

**Why the misses.**

- **`dense`:** the sites on a cycle run their batches one after another, so the period is the cycle's trip plus their work,
  and here one cycle has all 14 sites. See [journal/tides.md](tides.md). [Cheaper second runs](second-runs.md)
  took it from about 750, and took peak from about 155; one run of that change gave 143 at peak, on a busier host.
- **`triple` and `overload`:** the machine, which also runs the driver, is full. At 75,000 even a quote's median is 25 to 34 ms.
  Shedding watches each thread's own queue, and [does not notice](overload.md) a shortage of cores.
- **CPU:** much of it is 42 processes waking and syncing, so the cost of a transaction falls as the rate rises. It is a little
  higher than at `50c1a39`, which took 398 to 436 µs at peak and 0.54 cores idle.
- **`slow` and `doubled`:** both are quicker than at `50c1a39` (256 and 315), but their targets fell with peak's p99.
  We did not trace the last 13 ms.

At other rates, at `a6d8296`; three runs at 10,000 and one at the others:

| offered | goodput | booking p50, ms | booking p99, ms | CPU, µs |
| --- | --- | --- | --- | --- |
| 1,000 | 1,004 | 24 | 109 | 3,303 |
| 5,000 | 4,963 | 30 | 115 | 958 |
| 10,000 | 9,977 to 10,044 | 32 to 33 | 117, 131, 116 | 593 to 650 |
| 50,000 | 49,968 | 56 | 221 | 360 |

The outside driver, which uses pgbench, confirmed peak at `a6d8296` in one 30 s run: a booking p99 of 128 ms, 442 µs of CPU, nothing
failed or retried, and no violation. It found none on the other three cluster files either, but at `50c1a39` and only 3,000 a second.

## Growth

![Cost and booking p99 against records, terminals, nodes in a site, and ports](past-runs/growth.svg)

Each dot is a run in [growth.csv](past-runs/growth.csv), which names the commits. [workloads/growth](../workloads/growth) has the
commands, and [the journal](growth.md) what broke. Each point is three 25 s windows (6 s if simulated), with TLS, on
shared 8-core virtual machines. Their speed varies, so compare only within a column. The invariants held and nothing was refused.

| what grows | on | CPU a transaction, µs | booking p99, ms |
| --- | --- | --- | --- |
| Records: 6, 60, 600 million | `cluster.toml` at peak, on 7 machines | 419, 487, 542 | 143, 139, 133 |
| Terminals: 3,000 to 100,000 | the same | 428 to 459, with no trend | 141 to 154; once 183, at 3,000 |
| Nodes in a site: 3, 5 | the same | 443, 569 | 147, 143 |
| Ports: 14, 50, 100 | 1,000 a second at each, on 14 machines | 515, 531, 556 | 90, 128, 154 |
| Ports, simulated: 14, 50, 100, 333 | 200 bookings a second at each; up to 999 nodes | | 86, 122, 114, 143 |

These are medians. The 600 million records fitted in the page cache; [scale.md](past-runs-at-scale.md) has a long run without it.

**Ports.** Each port books through three partners in its region of seven and one overseas, and each run draws a new
network. Every machine always had one region, so 14 ports means seven networks side by side, and the p99 is the median
region's; the worst region's reached 167, 155 and 202 ms. From 14 ports to 100, CPU rose 8%, which is about as much as
runs differ, and bytes between ports 3%. Simulated, a booking takes 1.0 to 1.2 messages between ports and 0.2 to 0.4 log
entries at every size. The p99 does rise, because all ports share one period, and the longest trip anywhere sets it. The plan's
is about 85 ms at 14 ports, and about 100 to 140 ms from 50 to 333. So one slow port, or one wrong clock, slows everybody.

### What one site can take

A site's writes all run on one thread of its leader. That thread fills first, while a third of the machine is still idle.
Each cell has two runs of the freight mix, in which 54% of the transactions write.

| a site alone: offered a second | 10,000 | 20,000 | 40,000 | 60,000 |
| --- | --- | --- | --- | --- |
| writes done a second | 5,400 | 10,700 | 21,300 and 20,000 | 23,200 and 23,100 |
| booking p99, ms | 10, 11 | 25, 116 | 177, never | never: the rest is shed |
| the leader's thread, busy | 47%, 60% | 75%, 90% | 96%, 96% | 93%, 91% |

On a cycle the limit comes sooner, as a site's batch is part of everybody's period. With the other 13 ports at peak:

| CNSHA's rate a second | 4,000 | 8,000 | 12,000 | 16,000 | 24,000 |
| --- | --- | --- | --- | --- | --- |
| booking p99 of all ports, ms; two runs | 132, 136 | 156, 163 | 221, 199 | 247, 219 | 2,314, 551 |
| the same with CNSHA split in two; one run | 260, with a stall | | 169 | 200 | 2,327 |

**To split a port,** make it two sites, such as `CNSHA-A` and `CNSHA-B`, along a line that no transaction crosses, since
a transaction writes only its own site's rows. For freight that line is the voyage. Give each half the port's copies and groups, and
give its partners copies of both. The halves need no copy of each other. Then [back up](../docs/backups.md), deploy the new file, create
the schema, and `load` each table's file from the backup with its first column rewritten. The application must choose the
owner and the connection by voyage. It takes downtime, each half still applies all its partners' updates, and one hot row
cannot be split. We ran the split network, not the move. It gained less than we hoped, and nothing at 24,000, where we did not find what was full.

### Sizing

| | allow | because |
| --- | --- | --- |
| A port's rate | 8,000 a second on a cycle, 15,000 off one | Beyond that the p99 climbs, as above. |
| Cores, each node | 4, and fast ones; 2 will do below 2,000 a second; 8 above 15,000 | A saturated leader's machine used 5, and its followers' 2. Any node may lead. With 600 million records, [2 cores everywhere](past-runs-at-scale.md#the-smallest-machine) served the peak at a p99 of 173 ms, with none to spare; 1 at the small ports doubled it. |
| Memory | A budget of 1 GiB, and as much again for the page cache | Nodes averaged 120 MiB at 6 million records and 360 MiB at 600 million. A terminal takes about 16 KiB. |
| Disk | 60 bytes for each of the port's rows, and 4 GiB | A node held 830 MiB for 43 million rows and their copies. The rest is for compaction, a snapshot, the log and streams. |
| Network | 100 bytes a transaction between ports, and 400 within | With five nodes, 730 within. |
| Nodes | 3, or 5 to survive two failures | Five cost 28% more CPU, and no time. |
| Clocks | NTP | Clocks up to 160 ms apart took the p99 of 100 ports from 154 to 216 ms. |

## How it was measured

All servers, the injected delays and the driver share one virtual machine: 32 AMD EPYC cores, 125 GiB, Linux. `tidemark
bench` drives every system. Arrivals are Poisson and ignore the answers, and time runs from when a transaction was due,
retries included. One that is refused or never finishes is an endless wait, so losing 1% makes the p99 "never". Below,
each rate had 4 s to warm up and a 10 s window, in rising order on the same data. CPU is that of all server processes, for
each completed transaction; goodput and retries count all five kinds of transaction.

- **PostgreSQL: one run at each rate**, with the machine otherwise idle. We do not know the spread.
- **The baseline: two runs at each rate, with one seed, on a busy machine** of the same size (load average 25 to 78).
  Its refusals up to 2,000 a second come from waiting, and the runs agree on them. Its medians, its CPU and all its
  figures at 25,000 are rough, and not fit for a close comparison with PostgreSQL's.

## The baseline

Commit `9bfbbbc` is the BackEdge paper's design: fewest backedges, one chain, one writer of a row at a time. Each cell
has the lower and the higher run. [journal/baseline.md](baseline.md) explains the collapse.

| offered | goodput | booking p50, ms | booking p99, ms | bookings refused | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 100 | 106 | 2.1-2.7 | 403-463 | 0 | 16,900-26,300 |
| 250 | 254 | 2.0-6.1 | 533-539 | 0 | 8,100-9,400 |
| 500 | 490 | 2.9-4.4 | never | 1.1-1.2% | 4,500-5,600 |
| 1,000 | 978-979 | 4.9-5.5 | never | 3.7-3.8% | 2,700-4,400 |
| 2,000 | 1,927-1,928 | 4.5-5.6 | never | 6.2-6.3% | 2,030-2,090 |
| 5,000 | 4,636-4,655 | 15-29 | never | 12% | 840-950 |
| 25,000 | 20,740-21,590 | 138-369 | never | 23-29% | 270-360 |

The invariants held after both runs. In three runs of `peak` on the quiet machine, alternating with those above, the baseline
did 21,870 to 21,930 a second at 855 to 910 µs each. It refused about a fifth of the bookings, so its p99 was "never" each time.

## PostgreSQL 15

These are what one would build from stock PostgreSQL 15.18 instead, as the yardstick sets them up: SERIALIZABLE, fsync
on, behind PgBouncer, with the same delays, and vacuumed, analyzed and checkpointed after loading.

- **Central:** one primary at the best-placed port, with two local standbys of which one must confirm. Other ports'
  terminals cross their link. It had 25,000 terminals, to stay within the ports of one loopback address; the rest had 30,000.
- **Lazy:** one server a port, with no standby, and logical replication along the copy edges.
- **Eager:** the same, but a commit waits until all its subscribers have applied it.

| system | offered | goodput | booking p50, ms | booking p99, ms | retries in 10 s | CPU, µs | invariants at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| central | 1,000 | 1,014 | 55 | 153 | 7 | 1,108 | |
| | 5,000 | 4,969 | 55 | 153 | 226 | 840 | |
| | 10,000 | 9,979 | 56 | 153 | 1,205 | 708 | |
| | 25,000 | 16,324 | 5,046 | 7,938 | 5,896 | 665 | hold |
| lazy | 1,000 | 1,010 | 1.3 | 2.5 | 4 | 1,551 | |
| | 5,000 | 4,974 | 1.6 | 3.2 | 107 | 1,596 | |
| | 10,000 | 10,029 | 2.3 | 7.2 | 653 | 1,428 | |
| | 25,000 | 24,185 | 30 | 4,026 | 32,152 | 964 | 11 broken |
| eager | 250 | 246 | 85 | 151 | 103 | 4,430 | |
| | 1,000 | 1,011 | 90 | 276 | 1,902 | 4,595 | |
| | 5,000 | 4,776 | 151 | never (4% unfinished) | 110,036 | 4,155 | |
| | 25,000 | 5,768 | never | never (74% unfinished) | 52,204 | 4,429 | 11 broken |

Lazy and eager are not serializable across ports, and each member of a group updates its own copy of the group's rows.
The violations that we read were of that kind: a pool that disagrees with its leases. The invariants see only the final
state, so they do not count bookings made from a stale plan.

At 25,000 a second the lazy servers used 23 of the 32 cores and the eager ones 26, so those rows may show this machine's
limit; with a machine for each port they should go further. Central used 11.

### Where PostgreSQL wins

- **Central is serializable, simple and flat up to 10,000 a second.** Its p99 is the longest link, 150 ms, plus 3. Tidemark's
  is 109 to 131 there, and would be higher on `mutual` or `dense` at peak, or with `fences = "own"`. But central
  leaves a port that is cut off with nothing, not even reads, and it saturated at about 16,000 a second.
- **Lazy is far quicker than any serializable design can be** on this graph, with a p99 of 2 to 7 ms up to 10,000 a
  second, because it waits for nobody. Choose it if stale reads are harmless and no row has two writers.
- **At low load it uses less CPU**: 1.1 to 1.6 cores at 1,000 a second for central and lazy, against Tidemark's 3.3,
  whose 42 nodes exchange marks and heartbeats even when idle.

## Repeating it

```sh
apt-get install libclang-dev g++ && cargo build --release    # at the commit to measure
workloads/freight/targets.sh                                 # the targets
target/release/tidemark bench --rate 1000,5000,10000,50000 --warmup 4 --seconds 10    # the other rates
target/release/tidemark bench --rate 25,100,250,500,1000,2000,5000,25000 --warmup 4 --seconds 10 --seed 1    # the baseline
```

For PostgreSQL, install `postgresql-15` and `pgbouncer`, start the servers with `workloads/freight/schema.sql` in place,
and list them in an `endpoints.json` like the one that `tidemark up` writes. The yardstick does that; it is not part of
this repository. Then:

```sh
tidemark bench --endpoints endpoints.json --no-schema --seconds 0    # load; then VACUUM ANALYZE and CHECKPOINT
tidemark bench --endpoints endpoints.json --no-load --rate 1000,5000,10000,25000 --warmup 4 --seconds 10 --settle 5
```
