# 600 million records: what a hundred times the data showed

**The problem.** Everything had been measured at 6 million records, where a store fits in its cache. The first run on 42
machines (`ca61dd8`, 18 minutes) found no wrong answer, but CPU went from 357 to 769 µs a transaction, a typical second's p99
crept from 158 to 220 ms, and no history was recorded. [past-runs-at-scale.md](past-runs-at-scale.md) has the last run. In between, the data
stayed loaded and builds were swapped by rolling restarts. Every node noted its threads' CPU, its host's steal and the period.

## Much of the added CPU was not due to size

| µs a transaction, by thread | core | clients | apply | log | warming | compaction | sweeping | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 million, `964ec5c`, on new machines | 149 | 106 | 49 | 23 | 0 | 7 | 5 | 351 |
| 600 million, the same build, 15 minutes later | 203 | 163 | 69 | 33 | 142 | 72 | 29 | 724 |
| 6 million, `71117e4`, 50 minutes later | 220 | 155 | 66 | 32 | 0 | 15 | 5 | 509 |
| 600 million, `e411e84`, just after that | 218 | 149 | 63 | 28 | 44 | 61 | 24 | 603 |

The log's thread does the same work at any size, yet it rose by 43%, like those for clients and for applying. The third row shows
that size had nothing to do with it. The shared hosts had most likely grown busier: they took 0.5 cores from our machines at
first, and 2 to 6 later. **A reference must be run next to the run that it is for.** What size really adds is in the last three kinds.

## The drift

It came back at once with the old build: from 170 to 200 ms in seven minutes, with the period going from 143 to 167 ms. A
booking then ran again at its tide, in series with every other site's, so the period followed the slowest leaders' speed. With
[the second run's reads kept](second-runs.md), and the changes below, the same data gave 150 ms as soon as the restart ended.
In the last run it stayed there for 30 minutes. What rise and fall remained followed the time that hosts took from leaders (r = 0.77).
So the drift is gone, but its cause is not isolated. The ratchet below was also parting the sites' clocks then, which [lengthens the
period](growth.md), and in the first run nothing kept the machines' clocks together at all.

I had suspected old versions and tombstones under hot rows, and the scan in `cancel`. A profile of the busiest leader gave no sign of
either. It was flat, with no function of ours or RocksDB's over 3%.

## Prefetch cost more than the disk did

A leader ran each transaction once more on another thread, to fetch its rows, whenever a fifth of its reads were slow. At this size
that was always. But the busiest leader made 1,000 reads of 0.16 ms a second: 16% of one thread. Switched while running, a minute each:

| | always | never | always | never |
| --- | --- | --- | --- | --- |
| warming and core threads, µs | 311 | 245 | 310 | 246 |
| a typical second's p99, ms | 151 | 157 | 157 | 159, then 183 |

In the last half minute the busiest core thread was 57% busy without it, and hosts took over a core from other leaders. So
warming now goes by the share of *time* that reads wait: it begins at 25% and ends at 15%. The busiest few leaders use it, on and off.

## Compaction rewrote cold rows for hot rows' sake

The store [marks a file](state-store.md) that holds a long run of tombstones, to hurry it to the last level. That file also held
scattered bookings from the whole key space, so every few minutes 9 MB took all 670 MB below with it. RocksDB cuts a file that overlaps
more than `max_compaction_bytes`, by default 734 MB here. Making it 59 MB took followers' writing from 68 to 31 MB/s, against controls
that applied the same logs. A trial at 40 million records had been too small to show anything.

Marked files were still 41% of compaction, since a hot table of 2,000 rows shared its files with millions of cold ones. So for six
minutes the three nodes of every site ran three settings, on the same log:

| seconds of CPU, over 14 nodes | marked files | all compaction |
| --- | --- | --- |
| as before | 118 | 289 |
| **files cut where the layout changes** | 38 | 202 |
| that, and a larger first level | 65 | 201 |

Cutting at every table would help private tables too, but a thousand tables would make more files than a node may keep open.
Sweeping deletions in key order, 64 to an iterator and a write, gained less than hoped: about 32 µs became 24 to 28, with other changes beside it.

## A ratchet in the clock, found by the history

The first history on real machines had 8 understated lags, by 2 to 4 ms. The machines' clocks were 47 ms apart, which the promise
excuses, so they were set to within 1 ms and the check was left as it was. The next history had 1,131. Its positions and lags
give each site's idea of the time, and those were 40 to 50 ms apart, and parting further, though the wall clocks agreed.

A node takes any later time that it hears, and never went back. Our way of setting clocks wobbled by a fraction of a millisecond. Each time
that one member's was slewed back, the others had already followed it forward, and then pulled it forward again. Distant sites heard of the gain late, and understated their lag by up to
their distance. On one machine all nodes share a clock, so no test could see it. Now the time eases back to a plausible wall clock, by
200 parts in a million. A unit test with two wobbling clocks ends 125 ms ahead without that, and under 1 ms with it.
The last history, with the same seed and the same faults, had none. It is weaker proof than the test, since every node had been
restarted just before, and a ratchet would have had only 12 minutes to turn.

## A rolling restart, and a driver that was the limit

A stopping node closed all its connections at once. In a restart of all 42 at peak, 4,188 requests went out on connections that were
already closed: far more than a round trip explains, so the farewells were probably dropped in a queue. A node now closes a few every 10 ms, for
up to 2 s, and the last restart lost 83. But that one also had more drivers, and the two changes were not measured apart.

One driver machine could not carry 30,000 terminals through a storm of logins. Its tunnel dropped 1.4 million packets, and
it showed waits of 27 s while the leaders were nearly idle. A quote's median was 5 ms with it, and 1.5 ms with the four of the last run.

## Again with two lanes, on the dense graph

The question was whether local bookings stay local when the data does not fit in memory, and for longer than any benchmark on one machine. They do:
100.0% were local for 75 minutes, with a p99 of 21 to 29 ms. [past-runs-at-scale.md](past-runs-at-scale.md) has the figures.

- We expected the write-back cache, which came between the two runs and cut the tail on one machine, to lower the p99 here. It did not: 30 ms against 29. The median is about 10 ms
  in both, so the cost is in every commit and not in stalls. We have not split it between the sync, the tunnel and the reads from disk.
- In a first short run, one driver saw 62 ms where the others saw 17 to 21. The host was taking 41% of the time of one leader's machine. A leader that is merely slow does not hand over.
- Starting the long run early gave it the most time, but on a build without the flight recorder. So its bursts of refusals are unexplained, and the
  five minutes with the recorder had none to explain. The next long run should have it.

## Smaller things

- In the first run, three bursts of refusals came with no fault injected. The first guess was shedding behind cold reads. UDP probes
  between the machines then showed that the network itself had stopped for up to a second, which is a cut.
- Dropping the stores' files from the page cache every 2 s, as the first run did, also drops what a real kernel would keep. Taking
  the memory away, as huge pages, is simpler and truer.
- A restart script lost nodes to "address in use", twice. A process whose first thread has ended looks dead while the others
  still hold its ports. Wait for it as systemd does.
- Emptying the nodes one by one for a new run stopped some: a neighbour still had their data, and they would not go on without it.
