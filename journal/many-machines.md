# `9dc97aed` on one machine and on many

## The questions

One 32-core machine is full at the target load. So it could not say whether `world` holds 25,000 a second, or whether blocks collapse for lack of CPU, as the manual claimed.
Times are in ms, each figure is one run, and "never" means that over 1% were refused.

## One machine

[The manual](../docs/performance.md#other-loads) has most of these runs. The rest were on `dense`, for 10 to 20 s, with nothing refused:

| case | median | p99 | CPU, µs |
| --- | --- | --- | --- |
| `function` at 25,000, on an idle machine | 4.1, 3.5, 3.4 | 11.3, 9.5, 8.3 | 663, 612, 597 |
| the same, on another | 5.3, 3.7, 2.9 | 13.3, 19.7, 7.8 | 652, 604, 590 |
| `careful` at 25,000 | 5.6 | 43 | 725 |
| `orm` at 8,000 | 192 | 496 | 1,340 |

That one run of `careful` [did not repeat](cost-of-format-12.md).

## The method on many

A site's three nodes and its terminals shared a machine of 4 or 8 cores. Each port had its own `bench`, patched to start on a signal and to print histograms. Runs took 8 to 31 s, with TLS, syncs and injected delays.
The machines were poor: each carried about 50,000 packets a second, with round trips of 1 to 4 ms. "Withheld" is the cores that their hosts took.

## Blocks

| style and rate, on `dense` | machines | done | median | p99 | refused | CPU, µs | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `function`, 25,000 | 11; 14; 14 | all | 3.0; 3.3; 3.3 | 11.2; 67; 62 | none | 707; 783; 768 | 4; 15; 15 |
| `careful`, 25,000 | 11; 14 | all | 4.8; 4.6 | 65; 284 | none | 959; 1,059 | 9; 17 |
| `orm`, 10,000 | 11 | all | 199 | 506 | none | 1,900 | 5 |
| `orm`, 15,000 | 11 | 13,520 | 986 | never | 16% | 1,824 | 11 |
| `orm`, 25,000 | 11; 14 | 21,428; 21,568 | 1,396; 1,573 | never | 27%; 26% | 1,613; 1,568 | 16; 19 |
| `locking`, 15,000 | 11 | 14,600 | 910 | never | 6% | 1,759 | 12 |
| `locking`, 25,000 | 11; 14 | 21,470; 20,514 | 2,121; 2,802 | never | 27%; 34% | 1,639; 1,676 | 12; 24 |
| six ports: `orm`, 9,300 | 6 | 9,226 | 463 | never | 1.2% | 1,422 | 4 |
| six ports: `orm`, 15,500 | 6 | 13,445 | 1,654 | never | 29% | 1,288 | 2.6 |
| six ports: `locking`, 15,500 | 6 | 12,786 | 2,229 | never | 29% | 1,346 | 2.6 |

The six are the five busiest and the furthest, at their shares of 15,000 and 25,000. No machine of theirs was over 58% busy, so **our guess that round trips fill the machine was wrong.**
The busiest leaders' thread was about 80% busy, and the median copy was 550 ms old, against 70 with `function`. That thread's part was not separated from the hot rows'.
No sampled booking used a stale plan. The invariants held, except that four ports' checks did not finish after one series of `locking`, probably because the script had stopped their holders.

## A hundred ports

`world` had 100 million records and 100,000 terminals. Unaided, on 16 machines, no node was ready in 150 s. It ran on 31, with its links opened gradually, TCP timeouts raised from 1 s to 30, `lanes = "on"` and a log of 128 MiB.
Even with those aids, a later start on 28 had its schema refused 20 times. So the highest rate and a billion records were not measured.

| offered | done | median | p99 | refused | replan p99 | nodes' cores | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 25,022 | 4.0 | 145 | 0.08% | 2,343 | 55 | 15 |
| 50 | 48 | 3.0 | 80 | none | 1,315 | 18 | 11 |
| 5,000 | 5,034 | 3.0 | 69 | 0.05% | 1,773 | 27 | 16 |
| 25,000 again | 24,810 | 4.3 | never | 1.6% | never | 55 | 15 |
| 5,000, while `"carry"` was applied | 4,889 | 5.2 | never | 1.2% | never | 43 | 23 |
| 25,000, `"carry"`, three ports cut off | 17,673 | never | never | 66% | never | 82 | 23 |
| 37,500, the same | 24,427 | never | never | 74% | never | 83 | 26 |

Under `"carry"` the leaders handed over 37 times a second, which [led to the bounds on repair](bad-lines.md). The invariants held after the first four runs, and were not checked after the faults.
With default settings, cutting three small ports off refused 8.7% of the others' bookings, of which 6.4% call there. For the biggest hub those were 30% and 15.5%. Killing the busiest leader was lost in the noise.
At 25,000 a transaction took 2,200 µs, and the median node grew from 123 to 216 MiB, the largest to 579. The nodes' 18 cores at 50 a second are a fixed cost of sites and edges.
