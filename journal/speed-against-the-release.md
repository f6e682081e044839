# The work on request ids and hot rows, timed against `d35c3701`

**A call with a request id, the blocks and `mixed` are all better than in `d35c3701`, and all miss their targets.** With an id, the p99 is about halved and the CPU is a fifth less.
`orm` and `locking` have about a half and a third as many bookings refused, but still 2.5 to 5.5%. A bare call may be a little slower.

## The method

Plain release builds of `d35c3701` (old) and `549217e2` (new) ran in turn, the old one first, each with its own `bench`, on one machine with 32 AMD EPYC cores that ran nothing else. The rate was 25,000 a second.

```sh
cargo build --release --locked -p tidemark --bin tidemark
b() { target/release/tidemark bench dense --warmup 6 --seconds 8 --seed 1 "$@"; }
b
b --request-ids
b --style orm
b --style locking
b --style mixed
b --style orm      # "stopped"
b --style wide
```

In "stopped", a script sent SIGSTOP to the six nodes of SGSIN and ZADUR every 100 ms, from the warm-up on, and SIGCONT 20 ms later. By its own clock a stop took 24 to 25 ms, signals included.

**The new build has only two runs of the last five cases,** since the time allowed for the machine ran out in its third round. No run was repeated or left out.
Later commits widened a receipt's digests from 4 bytes to 8, and changed the door and the places for requests. They were not timed here.
The host was quiet. It withheld 6.0, 2.2 and 2.1 core-seconds from the old build's rounds, and 1.8, 2.8 and 0.7 from the new one's.

## Every run

Times are in ms, and CPU is the servers' µs for each transaction. About 56,000 bookings were offered in each run. For `mixed` the figures are those of its 48,000 plain ones.
In all 37 runs the invariants held, the bookings matched the answers, no sampled plan was stale, and every transaction ended. A quantile is "never" when it falls among the refused.

| case | build | bookings a second | p50 | p90 | p99 | refused | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bare | old | 7,054 in each | 3.25, 3.20, 2.86 | 4.89, 4.95, 4.13 | 7.79, 8.23, 6.51 | 0 | 632, 644, 567 |
| | new | 7,054 in each | 3.29, 3.30, 3.22 | 5.36, 5.48, 5.29 | 8.04, 8.06, 8.13 | 0 | 625, 630, 639 |
| ids | old | 7,042, 7,056, 7,054 | 7.59, 6.67, 6.49 | 14.0, 12.2, 11.4 | 36.3, 22.7, 19.8 | 0 | 949, 915, 904 |
| | new | 7,053, 7,050, 7,052 | 4.70, 5.20, 4.31 | 7.70, 8.86, 7.06 | 12.7, 15.9, 11.2 | 0 | 716, 754, 691 |
| `orm` | old | 6,580, 6,584, 6,491 | 344, 314, 307 | 1,281, 806, 899 | never | 4,962, 3,393, 4,222: 8.9, 6.1, 7.5% | 900, 914, 902 |
| | new | 6,661, 6,791 | 309, 271 | 764, 468 | never | 3,066, 1,374: 5.5, 2.5% | 937, 925 |
| `locking` | old | 6,274, 6,495, 6,478 | 349, 336, 317 | never, 946, 868 | never | 5,998, 4,403, 3,964: 10.7, 7.9, 7.1% | 942, 926, 906 |
| | new | 6,782, 6,846 | 291, 275 | 594, 507 | never | 1,941, 1,420: 3.5, 2.5% | 937, 930 |
| stopped | old | 6,306, 5,496, 6,262 | 337, 575, 357 | 1,746, never, never | never | 5,283, 12,328, 6,263: 9.4, 22.0, 11.2% | 874, 955, 891 |
| | new | 6,749, 6,550 | 305, 334 | 574, 856 | never | 1,884, 3,615: 3.4, 6.4% | 925, 947 |
| `mixed` | old | 6,041, 6,041, 6,039 | 3.47, 3.88, 3.69 | 7.09, 8.49, 7.57 | 78.7, 117, 88.4 | 0 | 654, 675, 663 |
| | new | 6,042, 6,041 | 3.89, 3.51 | 7.16, 6.62 | 60.4, 67.4 | 0 | 670, 639 |
| `wide` | old | 6,557, 5,786, 6,976 | 636, 750, 615 | 1,532, never, 1,230 | never | 4,053, 7,242, 2,087: 7.2, 12.8, 3.7% | 638, 670, 624 |
| | new | 6,274, 6,572 | 747, 699 | never | never | 6,223, 6,661: 11.0, 11.8% | 603, 599 |

| case | build | cancellations' p99 | those refused | other kinds refused | replans' p99 | core-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- |
| bare | old | 7.93, 8.23, 6.78 | 0 | 0 | 573, 563, 567 | 0.7, 0.3, 0.2 |
| | new | 8.02, 7.93, 8.32 | 0 | 0 | 573, 564, 570 | 0.3, 0.3, 0.4 |
| ids | old | 36.4, 23.4, 20.0 | 0 | 0 | 732, 708, 641 | 0.5, 0.2, 0.3 |
| | new | 12.8, 15.9, 11.0 | 0 | 0 | 642, 687, 652 | 0.3, 0.4, 0.2 |
| `orm` | old | 87.5, 65.4, 92.0 | 0 | 0 | 891, 862, 891 | 1.1, 0.4, 0.3 |
| | new | 48.9, 42.0 | 0 | 0 | 829, 751 | 0.3, 0.3 |
| `locking` | old | 83.4, 78.7, 73.5 | 0 | 0 | 897, 1,076, 864 | 2.7, 0.3, 0.2 |
| | new | 53.3, 43.4 | 0 | 0 | 854, 790 | 0.2, 0.3 |
| stopped | old | 114, never, 96.3 | 0, 446, 0 | 0, 182, 0 | 939, never, 982 | 0.4, 0.5, 0.3 |
| | new | 60.0, 74.6 | 0 | 0 | 905, 1,463 | 0.3, 1.1 |
| `mixed` | old | 8.40, 9.78, 8.80 | 0 | 12, 5, 5 | 1,395, 1,343, 1,287 | 0.3, 0.2, 0.6 |
| | new | 9.62, 8.89 | 0 | 5, 9 | 1,356, 1,329 | 0.2, 0.2 |
| `wide` | old | 1,454, 1,489, 1,250 | 17, 55, 0 | 3, 11, 320 | 1,723, 1,778, 1,639 | 0.4, 0.2, 0.2 |
| | new | 1,499, 1,244 | 0 | 184, 320 | 1,709, 1,563 | 0.2, 0.2 |

| bookings refused in "stopped" | old | new |
| --- | --- | --- |
| at the twelve other ports, of 46,991 | 2,421, 8,038, 3,342: 5.2, 17.1, 7.1% | 887, 1,845: 1.9, 3.9% |
| at CNSHA, the worst of those | 14.8, 39.4, 18.8% | 6.3, 9.5% |
| at SGSIN | 36.3, 53.5, 36.4% | 12.7, 22.4% |
| at ZADUR | 0.0, 6.5, 4.6% | 0.0, 0.3% |

## The targets

| | target | the new build | verdict |
| --- | --- | --- | --- |
| A bare call | no worse | The p99 and the CPU are inside the old range. The p50 is 0.04 ms above it, and the p90 is 8% above. | **Narrowly missed.** We did not look for the cause. |
| A call with an id | p50, p99 and CPU within a tenth of the bare call's | Round by round, the p50 is 43, 58 and 34% over, the p99 58, 97 and 38%, and the CPU 15, 20 and 8%. | **Missed** |
| A holder's disk, for each such write elsewhere | under 15 bytes, from 77 | [About 32](receipts-in-bales.md#what-it-gains), with the later digests of 8 bytes. Not measured here. | **Missed** |
| `orm` and `locking` | under 0.1% refused; 200 and 350 ms | 2.5 to 5.5%; 271 to 309, and never | **Missed** |
| The same with two ports stopped | under 0.5% of the bookings that read neither | 1.9 and 3.9% at the other ports | **Missed, as far as we can tell.** The report does not say which ports a booking read, but more than that is refused with no stops. Only `orm` was run. |
| `mixed`, its plain bookings | a p99 of 40 | 60 and 67 | **Missed** |
| A hundred ports on one machine | 10 and 40 ms, 800 µs | not run | Not tried |

`wide` has no target. Its refusals are inside the old range, near the top, and its medians are too.
The [one collapse with stopped ports](keeping-a-hot-row-busy.md#what-each-gains) on a busy machine did not repeat: both of the new build's runs are better than the old one's best.

## What each change gains by itself

These runs time all the changes together, with every other fix since `d35c3701`. The changes are timed apart, as far as they were, in [receipts in bales](receipts-in-bales.md#what-it-gains),
[when to run ahead](when-to-run-ahead.md#the-options), [a day's request ids](a-days-request-ids.md#the-store-alone), [keeping a hot row busy](keeping-a-hot-row-busy.md#what-each-gains) and [a hot row's turn](a-hot-rows-turn.md#each-change).

## What stands in the way

- **An id costs 52 to 124 µs,** where it cost 271 to 337. [That is spread thin](receipts-in-bales.md#what-stands-in-the-way): the largest part is 1.7% of the profile. On the disk, a UUID alone has 16 bytes.
- **The hottest rows still cannot keep up.** Voyage 1 has 13% of the bookings, and 71 to 85% of those that `orm` and `locking` had refused. It lost 15 to 31% of its own, where the old build lost 37 to 51%.
  [A turn takes 12 ms](a-hot-rows-turn.md#a-turn), and [the hottest row needs 7](keeping-a-hot-row-busy.md#what-stands-in-the-way). Most of it is waiting for a core.
- **A block's CPU did not fall.** `orm`'s is 3% higher, with fewer refused. At about 930 µs the servers take 23 of the 32 cores.
- **`mixed`'s tail was not traced here.** Its p90 is 7 ms, so the slow bookings are under a tenth.
