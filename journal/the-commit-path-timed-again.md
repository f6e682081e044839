# The commit path after the fixes since `d35c3701`

**The question.** Fixes changed request ids and receipts, forwarding, counters' tests, row locks and claims, leases, and the size limits of values. Is `14b317cb` slower than `d35c3701`?

**No case is slower.** But the host was noisy, so the old build's ranges are wide, and they could hide a small loss. In the one quiet pair, the third, the builds' CPU is within 2% in every case.

## The method

Plain release builds ran in turn, the old one first, three times each, each with its own `bench`, on one machine with 32 AMD EPYC cores that ran nothing else. No run was repeated or left out.

```sh
cargo build --release --locked -p tidemark --bin tidemark
b() { target/release/tidemark bench dense --warmup 6 --seconds 8 --seed 1 "$@"; }
b
b --request-ids
b --style orm --rate 15000
b --style locking --rate 15000
b --records 600000 --terminals 3000 --rate 1000 --mix book=20,bulk=1
```

The host withheld 141, 258 and 10 core-seconds from the old build's three rounds, and **134, 34 and 11** from the new one's. A round of five cases took about 140 s. The new build had the quieter host.

## Every run

Times are in ms, and CPU is the servers' µs for each transaction. In all 30 runs the invariants held, the bookings matched the answers, no plan was stale, and every transaction ended. A p99 is "never" when 1% were refused.

| case | build | all, a second | booking p50 | booking p99 | bookings refused | retries | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `function` | old | 25,021, 24,984, 25,026 | 3.20, 13.2, 3.33 | 8.29, 40.3, 8.43 | 0 | 0 | 636, 732, 631 |
| | new | 25,026, 25,030, 25,010 | 3.10, 3.22, 3.37 | 7.51, 8.49, 8.07 | 0 | 0 | 624, 627, 637 |
| request ids | old | 24,688, 24,170, 25,012 | 30.6, 34.2, 7.45 | never, never, 26.9 | 2,071, 4,030, 0 | 0 | 923, 927, 930 |
| | new | 24,254, 25,012, 25,030 | 28.4, 7.50, 7.42 | never, 40.0, 25.4 | 2,923, 0, 0 | 0 | 956, 898, 927 |
| `orm` | old | 15,033, 14,825, 15,077 | 207, 249, 197 | 911, never, 334.6 | 189, 1,281, 0 | 308, 1,400, 6 | 1,096, 1,211, 1,030 |
| | new | 15,116, 15,070, 15,089 | 236, 197, 197 | 921, 334.3, 332.3 | 199, 0, 0 | 425, 0, 0 | 1,112, 1,019, 1,031 |
| `locking` | old | 15,046, 15,078, 15,074 | 231, 203, 198 | never, 463, 334 | 550, 32, 0 | 765, 59, 5 | 1,180, 1,112, 1,045 |
| | new | 15,001, 15,088, 15,097 | 213, 198, 198 | never, 335, 331 | 374, 0, 0 | 526, 7, 0 | 1,147, 1,016, 1,061 |
| with bulk writes | old | 995 | 2.01, 2.25, 1.79 | 8.68, 9.91, 8.10 | 0 | 0 | 4,483, 4,721, 4,265 |
| | new | 995 | 1.94, 1.70, 1.88 | 8.47, 7.21, 8.25 | 0 | 0 | 4,461, 4,073, 4,277 |

| | old | new |
| --- | --- | --- |
| a bulk write's p50, at 48 a second, each of 10 to 2,000 copied rows | 443, 443, 444 | 443, 445, 441 |
| its p99 | 514, 521, 512 | 512, 516, 511 |
| loading 6,063,274 rows, in s, over twelve loads | 3.2 to 4.6 | 3.1 to 3.9 |
| all transactions refused with request ids | 4,112, 8,088, 0 | 5,780, 0, 0 |

## Verdicts

A difference counts only if the new build's median lies outside the old one's range.

- **`function`: not slower.** The p50 is inside. The p99 (8.07 against 8.29) and the CPU (627 against 631) are just below, by less than the new build's own spread.
- **Request ids: no difference** in time or CPU. In both builds they take about 45% more CPU than the same load without them, and double the median. Both refused work at peak in rounds in which the host withheld over 100 core-seconds.
- **`orm`: not slower.** The p50 and CPU are inside, and the p99 is 0.3 ms below. The new build's first run was worse than the old one's first.
- **`locking`: no difference** in time or CPU.
- **Bulk writes and loading: no difference.**

Counters, forwarded writes and faults had no case of their own. `orm` and `locking` were not run at 25,000, where [the machine is full](../docs/performance.md).
