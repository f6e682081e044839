# The lanes on a real cluster

**The problem.** The lanes were tuned in the simulator, where CPU is free and a booking's p99 is 6 ms on every graph. These are the
first runs with real processes: 42 nodes and the driver on one 32-core virtual machine, at 25,000 transactions a second.
[past-runs.md](past-runs.md#with-two-lanes) has the final figures. Times here are in ms. Nearly every comparison is of single 10 s runs
on a host with other tenants, so small differences mean nothing.

[A later page](cost-of-a-transaction.md) follows up the leads on this one.

The first run, at `15ba18a`, chose two lanes by itself, and gave bookings a p50 of 5.6 and a p99 of 17 on cluster.toml, and 6.4 and 41 on
dense.toml. The median is a local commit. What remains is the tail.

## The machine is nearly full on dense

With one lane the servers take 509 µs a transaction on dense, and with two about 840, which is 21 cores. The driver and the kernel take
about three more. In a profile of the whole machine, the nodes' core threads had 29%, the client threads 15%, applying 13% and the log 4%. The largest single function, at 5.6%,
was RocksDB's search for the place of a new version in its write buffer: a booking's sailing is stored at all 42 nodes. We did not trace
the increase. Late marks go to every holder every 20 ms, where updates used to go in one batch for each tide, and we suspect those.

So the tail follows the host. In three runs during which the virtual CPUs waited 28 s in all for real ones, dense's p99 was 566, 104 and 70, and the driver
itself started its transactions 326, 57 and 35 late at p99. Those runs had the short polls described below. On quieter hosts it was 14 to 41. Separate machines should do better; that was not tried.

| guess | result | kept |
| --- | --- | --- |
| Work meters, checksums and tagged fields have made everything dearer. | On acyclic.toml, which has one lane, 535 µs became 556. | |
| Scrubbing and comparison cause the tail. | With both running from the start, cluster's p99 was 9.6, the lowest of its runs. | |
| A hint for each key prefix makes inserts into the write buffer cheaper. | 814 µs against 848, and then 861 against 858. | no |
| Compactions delay the log's syncs, so they should have a lower priority. | 84 syncs took over 10 ms without it and none with it. But the first run had a profiler writing beside it, and most others had one or none anyway. | no |
| Entries 6 ms apart, and not 4, leave more room. | 1% less CPU, and the median rose from 5.6 to 7.0. The p99 was 14 against 23 once, and the second try met the busy host. | no; it deserves more runs |

## The leader's thread

A probe logged each turn of a core thread that took over 10 ms. One dense run had 46 of them, about as many as it had tides. At a tide the leader runs all the replans and
leases that waited for it, and new bookings wait behind those. With CNSHA at four times its load there were 289, and the p99 was 112.

We tried **short polls**: with two lanes, a poll does a sixth of the work, and new transactions take turns with a tide's batch. Under the surge the
long turns fell from 289 to 21, but the p99 was 172, on a busier host. On dense, in alternating runs, it gave 20.5 and 26.6 against 24.7, 27.0 and 29.5.
That is too close to call a gain, so it was not kept.

In a rough profile of that leader, store reads were about a fifth of its time, mostly seeks for rows that are not in the cache. With short polls,
**prefetching every transaction** on other threads (`always_warms`) took the surge's p99 from 172 to 82, and the age of copies from 250 to 96, for 8% more CPU.
Today prefetching starts at 500 waiting transactions, a number chosen for tides. Starting it when the thread is busy is the next thing to try.

## The mixed style collapsed

In `mixed`, one booking in 28 also replans. The simulator, at 3,000 writers a second, gave those a p99 of 557. With 13,750 real ones, the
lead first ran up to its cap of 1,200. Once that was stopped, the period ran up to 603 instead. Copies grew 3 s old, and thousands of writes were refused with `55T02`,
also when the sites chose for themselves. The invariants held. Early transactions were holding the tides for late fences; [lead.md](lead.md) has the change
that followed. After it, at `cdad8e2`, there was no collapse, but the targets are still missed: plain bookings had a p99 of 142 with the lanes pinned on, and 152
when the sites chose, with 3 writes refused. One lane gives the `function` style 136 here, so the chooser probably does better to keep one for this mix.

## One lane on dense is slower than it was

With `lanes = "off"`, dense gave 706 where `6632af8` gave 609, and `wide` gave 980. In both runs the period was 682,
against 596. The period moves in steps of that size, and a transaction takes 7% more CPU, so a slightly longer round may explain it. We did not confirm that.
