# A profile-guided build

## The problem

A node gets about 600 requests a second at peak, so its code is never warm: a booking's SQL takes 5 µs in a loop, and over 100 in a node. A trial on three sites found that
a build which lays the hot code side by side saves 22% of the CPU.

## How it is made

`deploy/guided/build` builds with counters, runs `deploy/guided/train`, and builds again. `./run package` packages that. Plain `cargo build` is as before.

| question | choice | why |
| --- | --- | --- |
| A stored profile, or two builds? | Two builds. | The profile is 37 MB, and goes stale with each commit and each compiler. |
| What to train on? | Four graphs, three styles, TLS, request ids, TPC-C, `verify` under faults, reports, bulk SQL, a backup and a restore. | The compiler makes what never ran small and slow. |
| How does a node write its counts? | That half of the build exits with its handlers. | A node normally skips them. Counters mapped to a file would survive a kill too, but have no targets of indirect calls. |
| How do the flags get in? | A wrapper round the compiler. | With `RUSTFLAGS`, cargo compiles RocksDB once for each half, and drops the flags in `.cargo/config.toml`. |

**What failed.** I began with whole-program optimisation in one unit as well. That build had not ended after 21 minutes on 32 quiet cores, and on a busy machine its first link
alone ran for over seven minutes on one core. It was given up without a figure, so whether it gains anything is not known.

## Measured

These ran on a machine with 32 cores (AMD EPYC, virtual) that did nothing else, in the order shown. Each is `tidemark bench dense --warmup 8 --seconds 10`, at 25,000 transactions
a second unless it says otherwise. *Old* is a plain release build of `d723344f`. *Plain* and *guided* are builds of `e6ec3fc9`. Times are in ms. The host's waiting is how long
the cores waited for their host, summed over the cores and over that row and the blank ones under it.

| build | booking median | p99 | p99.9 | replan p99 | quote p99 | CPU, µs | done a second | host's waiting, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 17.62 | 79.1 | 116.3 | 366 | 64.1 | 629 | 24,992 | 77.0 |
| plain | 5.43 | 16.6 | 28.0 | 555 | 46.7 | 563 | 24,974 | 7.0 |
| guided | 4.79 | 8.6 | 11.4 | 550 | 46.1 | 501 | 25,041 | |
| guided, `--style careful` | 10.07 | 57.2 | 87.9 | 566 | 44.1 | 647 | 25,063 | |
| old | 12.70 | 63.7 | 94.8 | 349 | 56.7 | 656 | 25,039 | 29.8 |
| plain | 5.22 | 10.2 | 14.6 | 559 | 45.7 | 567 | 25,073 | 4.4 |
| guided | 4.76 | 8.0 | 10.7 | 558 | 45.6 | 491 | 24,916 | |
| guided, `--style orm` | 163.33 | never | never | 1,251 | 269.3 | 831 | 24,456 | |
| old | 5.52 | 16.2 | 25.4 | 330 | 40.8 | 698 | 25,009 | 3.1 |
| plain | 5.08 | 9.1 | 14.2 | 557 | 46.0 | 573 | 25,022 | 1.3 |
| guided | 4.81 | 8.1 | 10.1 | 556 | 47.1 | 494 | 25,051 | |
| guided, `--rate 50 --records 500000 --terminals 1000` | 1.45 | 3.3 | 3.3 | 720 | 0.9 | 24,047 | 51 | |

The `orm` run refused 7,089 transactions with `53T01`, and a refusal counts as an endless wait. No other run refused any.

**What the guided build gains by itself.** It saves 11, 13 and 14% of the CPU, not the trial's 22%. The median falls by 0.3 to 0.6 ms, and the p99 from 9.1 to 16.6 down to
8.0 to 8.6. Replans and quotes do not change. The plain build always ran first, and the training includes this workload at lower rates, so other programs may gain less.

**What it costs.** `deploy/guided/build` took 489 s, once, with a plain build running beside it at first.

**Against the old build,** only its third run is a fair comparison of times, since the host held up the other two. Its replans are quicker, but do not wait for their holders.

**Targets.** The guided build misses the p99 of 5 ms, the median of 2.5 ms and the 370 µs of CPU. `careful` misses 25 ms, and `orm` misses 250 ms. Only 5 ms at 50 a second
is met, in one run of about 500 transactions.
