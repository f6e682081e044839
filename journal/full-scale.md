# 600 million records: what a hundred times the data showed

**The problem.** Everything had been measured at 6 million records, where a store fits in its cache. [docs/scale.md](../docs/scale.md)
has the run on 42 machines. No answer was found wrong, but CPU went from 357 to 769 µs a transaction and the p99 crept up.

## A hot row's tombstones rewrote the whole store

The expected cost was cold reads. But CPU was already 614 µs while the kernel still cached every file, and followers, which
otherwise write 1 or 2 MB a second, wrote 20 to 40 for half a minute at a time. RocksDB's manifest showed why. Every few minutes:

    level 5: 1 file, 9 MB, marked  +  level 6: 10 files, 670 MB  ->  level 6: 11 files, 673 MB

The store [marks a file](state-store.md) that holds a long run of tombstones, to hurry it to the last level. That file also
holds scattered bookings from the whole key space, so it overlaps every file below. RocksDB cuts a file that overlaps too
much, but "too much" is `max_compaction_bytes`, by default 734 MB here. At 6 million records the same rewrite is 30 MB at most, and nobody saw it.

One line in `column_family`, in `crates/store/src/state/options.rs`, cuts such files:
`options.set_max_compaction_bytes(4 * buffer_bytes)`. A marked file then takes 20 to 70 MB with it.

| 40 million records, 2 nodes, 12,000 a second, 200 s | written, GB | CPU, µs | booking p99, ms |
| --- | --- | --- | --- |
| machine A: without, then with | 1.94, 2.26 | 127, 134 | 69.1, 69.8 |
| machine B: with, then without | 1.63, 3.19 | 163, 181 | 73.5, 74.0 |

That trial was too short and small to decide: the second run wrote more on both machines, whichever build it was. So for the
fault run, one follower in each of 12 ports got the line, beside one that applied the same log without it.

| sums over those followers | the controls | those that got the line |
| --- | --- | --- |
| written before, MB/s | 65 | 70 |
| written after, MB/s | 68 | **31** |
| cores before (10 ports with the same leader throughout) | 2.7 | 3.1 |
| cores after | 3.2 | **2.1** |

The measured commit does not have the line. Its effect on the p99, on bulk loads and on very small budgets was not measured.

## The drift is not explained

A typical second's p99 held at 166 to 177 ms from minute 2 to 13, and reached 220 in minute 18. Memory was flat, and the
cluster's CPU nearly so: 19.5 cores in minutes 6 to 8, and 19.7 in minutes 16 and 17. But the busiest port's leader went from
1.45 to 1.76 cores, and its machine was only 17% idle in the last seconds, some of that our own measuring. Its threads that
warm the cache took 0.65 cores, more than the core thread's 0.45. The slowest site sets [the period](tides.md) for all,
so that leader is the suspect. The hosts also took more time from it: 0.03 cores, then 0.08. Minutes later, with the page
cache back, the p99 was 150 to 200. The next run should have the line above, last an hour, and record each site's rounds.

## Refusals with no fault injected

There were three bursts. The first two were between one pair of ports, each blaming the other, with nothing in any log.
The first guess, made before reading the counters, was shedding behind cold reads; but there was no `53T01`. Then UDP probes
were run between the leaders' machines, outside Tidemark. In the very second of the third burst they lost NLRTM's leader for 0.7
to 1.05 s. That is a cut, and the promise is to refuse within 500 ms. The first two look the same, but had no probe.

That one second cost several more: the p99 stayed near 700 ms for 3 s and 360 for 3 more, most likely because the period had
learned the stall. It has since been made the median of 15 rounds instead of 5, which this run did not test.

## Smaller things

- The load went at the pace of the slowest port. Two were done within 190 s; CNSHA took 323, with two threads running its
  batches at 70% each and half its machine idle. The driver has two loaders a site, and a node two such threads.
- `bench --no-load` counted bookings one site after another, for 42 s. It now counts at all at once, in 4 s.
- The final check scans about 100 million rows a port, and took 66 s.
- The first pause fell between two windows and measured nothing, so another leader was paused at the end.
- A restart script that did not wait for the old process to be gone lost 2 of 13 nodes to "address in use", although
  they had logged "stopped". Wait for the process, as systemd does.
