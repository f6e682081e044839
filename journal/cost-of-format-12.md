# What the fixes since `9dc97aed` cost

## The question

Freshness became [a rule with no watches](freshness-as-a-rule.md), streams are [paced by their lines](bad-lines.md), relayed packets carry a tag, and [a restarted site waits to be cleared](whole-restarts.md).
None of that may make a plain booking slower. Single runs on a crowded machine could not tell.

## The method

Plain release builds of `9dc97aed` and `21f1139a` alternated on a quiet machine with 32 AMD EPYC cores, the older first, for three rounds with no untimed one. Each round ran:

```sh
tidemark bench dense --warmup 8 --seconds 12
tidemark bench dense --warmup 8 --seconds 12 --style careful
tidemark bench dense --warmup 8 --seconds 12 --style orm --rate 8000
```

The machine was virtual and ran nothing else, but its host had other guests. These are all the runs, in order. Times are in ms, and "never" means that over 1% were refused.

| | | `9dc97aed` | `21f1139a` |
| --- | --- | --- | --- |
| the whole round | seconds that the cores waited for the host | 5.4, 1.1, 17.9 | 1.4, 31.6, 3.0 |
| `function`, 25,000 a second | booking p50 | 4.05, 3.43, 4.68 | 3.69, 3.31, 3.63 |
| | booking p99 | 13.8, 9.52, 19.1 | 11.1, 8.81, 10.0 |
| | refused | none | none |
| | replan p99 | 558, 571, 627 | 560, 554, 557 |
| | CPU, µs | 685, 610, 702 | 638, 595, 624 |
| | bookings checked for a stale plan | 2,679, 2,567, 2,598 | 2,656, 2,572, 2,542 |
| `careful`, 25,000 a second | booking p50 | 49.4, 14.1, 48.4 | 19.2, **114.5**, 22.7 |
| | booking p99 | **never**, 82.5, **1,690** | 107, **never**, 225 |
| | bookings refused | 844, 0, 0 | 0, 1,153, 0 |
| | all transactions refused | 2,475, 0, 0 | 0, 3,413, 0 |
| | replan p99 | never, 610, 1,240 | 717, never, 806 |
| | CPU, µs | 960, 895, 917 | 927, 973, 941 |
| | bookings checked for a stale plan | 2,395, 2,556, 2,701 | 2,735, 2,438, 2,537 |
| `orm`, 8,000 a second | booking p50 | 194.7, 195.6, 194.2 | **199.3, 206.6, 198.8** |
| | booking p99 | 501, 500, 501 | 498, 547, 500 |
| | refused | none | none |
| | replan p99 | 572, 574, 570 | 574, 630, 566 |
| | CPU, µs | 1,579, 1,499, 1,550 | **1,603, 1,827, 1,641** |
| | bookings checked for a stale plan | 830, 792, 820 | 828, 817, 836 |

No checked booking had a stale plan, and the invariants held in all 18.

## What it shows

- **A plain booking is no slower.** The later build's median run lies within the earlier one's range for the p50, the p99 and the CPU, so no gain is claimed either.
- **`orm` pays a little.** Its median rose by about 4 ms and its CPU by about 6%, and each later run is above every earlier one in both. The cause was not traced.
- **`careful` is at the edge of this machine in both builds.** Each collapsed once in three, so a difference of less than several times would not show.
  The later build did so in the round whose cores waited longest, but the earlier one in a round with a short wait. We had expected [the 43 ms of a single run](many-machines.md#one-machine), and no run came near it.

The changes were timed together, and not one by one. Commits after `21f1139a` were not timed.
