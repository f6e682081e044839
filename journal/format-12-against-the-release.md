# Format 12 against the last release

**The question.** Is `0ccc6dbd` better or worse than the release `9dc97aed`, in each style and on 100 ports? This has every run. The manual's [figures](../docs/performance.md) come from it.

**Two styles are worse, and neither was traced.** `mixed` has a higher p99 in all three pairs, and takes 4 to 6% more CPU. Beside `wide`, cancellations are slower, and over 1% of them were refused in two runs.
Of the targets for a booking's time and for CPU, only those of `wide --counters` and `mixed`'s median are met.

The plain builds ran in turn, the release first, each with its own `bench`, on one machine with 32 cores. Runs are of 6 s after 6, and times are in ms. The invariants held in all.
*Lost* is the core-seconds that the host withheld. No run was repeated or left out.

## `dense`

Each run lost under 2. About 42,000 bookings are offered at 25,000 a second, and 25,000 at 15,000. "Refused" includes those that never ended.

| style | build | booking p50/p99 | bookings refused | all refused | cancellations' p99 | replans' p99 | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `function` | release | 3.5/9.5, 3.4/8.4, 3.3/7.7 | 0 | 0 | 9.4, 8.3, 7.7 | 561, 563, 563 | 630, 593, 579 |
| | new | 3.1/8.2, 3.0/6.9, 2.8/6.8 | 0 | 0 | 8.3, 7.1, 6.7 | 571, 563, 568 | 623, 614, 597 |
| `careful` | release | 14/78, 17/120, 13/56 | 0 | 0 | 33, 37, 25 | 618, 676, 572 | 893, 904, 872 |
| | new | 11/45, 9.2/35, 7.8/28 | 0 | 0 | 24, 19, 15 | 662, 629, 582 | 859, 847, 804 |
| `mixed` | release | 3.8/53, 4.0/61, 3.7/51 | 0 | 1, 5, 3 | 9.0, 11, 9.2 | 1,164, 1,362, 1,242 | 641, 645, 631 |
| | new | 3.7/**104**, 3.8/**94**, 3.5/**62** | 0 | 0, 0, 1 | 8.8, 9.2, 9.1 | 1,334, 1,282, 1,222 | **666, 680, 666** |
| `wide` | release | 1,295, 1,338, 1,179; never | 2,641, 3,382, 1,878 | 3,042, 4,169, 2,170 | 946, 994, 844 | 2,662, never, never | 675, 714, 667 |
| | new | 634, 654, 683; never | 1,689, 2,960, 568 | 1,782, 4,868, 979 | **1,393, never, never** | 1,676, 1,609, 2,010 | 639, 629, 624 |
| `orm` | release | 5,218, 6,558, 6,107; never | 18,809, 19,554, 19,059 | 35,065, 35,917, 34,857 | never | never | 1,332, 1,345, 1,382 |
| | new | 282, 456, 334; never | 3,622, 7,248, 3,713 | the same | 50, 114, 69 | 836, 1,193, 945 | 908, 959, 895 |
| `locking` | release | 7,774, 7,307, 6,287; never | 19,471, 19,251, 17,764 | 34,829, 34,131, 31,400 | never | never | 1,343, 1,346, 1,332 |
| | new | 297, 378, 330; never | 3,513, 5,372, 3,051 | the same | 67, 94, 72 | 811, 960, 859 | 914, 934, 890 |
| `orm` at 15,000 | release | 633/never, 402/never, 365/2,189 | 623, 468, 75 | the same | 47, 35, 38 | 1,096, 938, 856 | 1,435, 1,444, 1,436 |
| | new | 198/333, 199/336, 197/335 | 0, 0, 2 | the same | 18, 18, 18 | 569, 569, 565 | 1,067, 1,102, 1,069 |
| `orm --counters` | new | 10/40, 11/45, 11/43 | 0 | 0 | 20, 21, 22 | 602, 717, 601 | 845, 862, 841 |
| `locking --counters` | new | 9.6/41, 11/42, 11/43 | 0 | 0 | 20, 20, 20 | 607, 667, 581 | 840, 861, 853 |
| `wide --counters` | new | 3.0/7.2, 3.1/7.7, 2.9/6.8 | 0 | 0 | 7.1, 7.6, 6.5 | 570, 567, 572 | 605, 617, 588 |
| `orm --busy-columns` | new | 198, 169, 187; never | 3,929, 2,487, 3,336 | the same | 64, 63, 65 | 998, 853, 904 | 931, 922, 935 |

`wide` also completed fewer transactions a second: 24,072, 23,570 and 24,618, against 24,517, 24,461 and 25,222. `function` took 3% more CPU in two pairs of the three.

The skeleton in C ran in each round. With one thread a node, it had 1.5/3.3, 1.3/2.9 and 1.5/3.1, for 164 to 168 µs. With a log thread, as in Tidemark, it had 1.5/2.8, 1.5/2.9 and 1.6/39, for 240 to 256 µs.

## `world`

It had 2 million records and 10,000 terminals. The rates 50 and 5,000 ran one after the other on one cluster. Quotes' p99 was not kept, so its target was not checked.

| rate | build | lost | booking p50/p99 | bookings refused | replans' p99 | copies' age p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | release | 1, 13, 2 | 3.0/15, 3.5/70, 3.8/22 | 0 | 1,285, 1,328, 1,174 | 380, 402, 383 | 8.9, 10.2, 10.7 cores |
| | new | 25, 2, 0 | 3.4/6.1, 2.8/9.3, 2.9/**959** | 0 | **1,383, 1,465, 1,437** | 446, 385, 417 | 5.2, 4.5, 4.4 cores |
| 5,000 | release | as at 50 | 4.7/28, 9.6/42, 6.5/35 | 0 | 1,274, 1,278, 1,287 | 377, 387, 392 | 4,092, 4,458, 4,304 µs |
| | new | as at 50 | 5.0/29, 3.7/14, 3.5/12 | 0 | 1,234, 1,229, 1,213 | **410, 408, 398** | 3,295, 3,032, 2,852 µs |
| | new, seed 7 | 0 | 3.1/11 | 0 | 1,252 | 421 | 2,624 µs |
| 25,000 | release | 1, 3, 1 | 5,886, 10,093, 8,962; never | 531, 8,820, 1,770 | never | 2,012, 1,713, 1,048 | 2,142, 2,761, 2,408 µs |
| | new | 5, 1, 0 | 43/646, 26/115, 24/87 | 97, 0, 0 | 2,863, 1,720, 1,627 | 917, 485, 466 | 1,120, 1,029, 1,034 µs |
| | new, seed 7 | 0 | 25/105 | 0 | 1,536 | 424 | 1,029 µs |

- At 25,000 the release completed 14,266, 10,766 and 12,671 a second, and the new build about 25,000. Its first run had 203 of `53T01`, such as at the hub EUR01, and 106 of `55T02`. Its second had 31 of `55T02`.
- At 50 a run has under 100 bookings and about 12 replans, so each p99 is the slowest one. The booking that took 959 ms was not traced.

### Three small ports cut off

The file of `tidemark network` got `outages = "carry"`, and ran at 5,000 for 10 s, with `--fault '0:partition EAS24,SEA10,IND10 rest' --fault 9.9:heal`. Only the new build was run.

| lost | other ports' bookings: refused of offered | p99 at the six busiest: best, fourth, worst | the three ports' bookings refused | replans refused, of about 2,000; p99 | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 2 | 0 of 14,070 | 35, 37, 806 | 68 of 79 | 6; 2,218 | 4,142 |
| 0 | 0 of 14,022 | 20, 24, 787 | 60 of 65 | 10; 2,165 | 3,864 |
| 0 | 0 of 13,856 | 17, 20, 21 | 66 of 70 | 11; 2,230 | 3,438 |

So the target for refusals is met, and that of an unchanged p99 is not. The tail of 800 ms at a busy port was not traced.

## Faults at peak

`bench_at_peak` ran three times, and found no promise broken and no panic. [The manual](../docs/outages.md#at-peak) has each fault of the last two.

| build, `outages` | lost in about 290 s | bookings judged | bookings refused | booking p50 | CPU, µs | all refusals |
| --- | --- | --- | --- | --- | --- | --- |
| `d7d341a9`, `"refuse"` | 16 | 424,968 | 60,573 | 4.0 | 716 | 83,724 `55T01`; 17,265 `55T02`; 12,980 `53T01`; 91 `40003`; 460 lost connections |
| `0ccc6dbd`, `"refuse"` | 9 | 432,421 | 55,011 of 565,076 | 3.3 | 659 | 72,171 `55T01`; 26,459 `55T02`; 127 `40003`; 68 lost connections |
| `0ccc6dbd`, `"carry"` | 13 | 467,054 | 13,816 of 563,522 | 6.0 | 806 | 4,789 `55T01`; 13,982 `55T02`; 2,303 `53T01`; 241 `40003`; 151 lost connections |

The slowest bookings that were answered waited about as long as a pause lasted, and over 5 s once, when a port was killed under `"carry"`.
