# Past runs at full scale, on 42 machines

600 million records, 30,000 terminals and 25,000 transactions a second, with TLS and SCRAM everywhere.

## The dense graph, with two lanes

The machines and commands are [those below](#what-was-run), with `dense.toml`. Each row is one run, on data that had just been loaded. Times are in
ms, and each cell has the lowest and the highest of the four drivers. The invariants held after both, and the bookings matched the answers given.

| commit | window | booking p99 | p99.9 | worst port's p99 | replan p99 | age of copies, p99 | refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `06bbe1b` | 75 minutes | 21 to **29** | 31 to 49 | 34 | 335 to 344 | 122 to 144 | 924 of 112 million |
| `0404ed2` | 5 minutes | 16 to **30** | 22 to 45 | 31 | 332 to 339 | 119 to 136 | none |

- **The target of 15 ms is missed.** The median was 9 to 13 ms on these machines, where it is 6 on one machine with 6 million records.
- Over the 75 minutes, the p99 of an average second was 15 to 34 ms in each five minutes, with no steady rise. The worst second had 481 ms.
- The refusals (`55T01` and `55T02`) came in a few bursts, in the first 20 minutes. **We do not know their cause**: that build had no flight recorder.
- Up to 0.25% of the sampled bookings used a berth plan whose replacement had been acknowledged, by 29 ms at most. That rests on the machines' clocks.
- In the long run the nodes took 28 cores in all, which is 1,140 µs a transaction. No node passed 686 MiB of its budget of 1,024.
- Loading took 395 and 386 s.

**Loss of power**, at `0404ed2`, on the same data and at the same load. First all three machines of SGSIN lost power, and later all 42 at once. Each loss
dropped whatever had not been synced, and the nodes were started again about 10 s later. After the second, one driver's ports answered nothing for 7 s, and were back to their usual rate 15 s after
the loss. At the end the invariants held and the bookings matched the answers given, at all 14 ports. That is one run, with no recorded history beside it.

## Before there were lanes

The rest of this page is about `cluster.toml` with one lane. The load and the 30
minutes are of commit `e411e84`, the reference just before them of `71117e4`, and the faults, on the same data, of `669340f`.
Each is one run, so the spread is unknown. [journal/full-scale.md](full-scale.md) has the earlier runs and what they led to.

| target | measured | met |
| --- | --- | --- |
| Load a million rows a second | 1.42 million: 600,063,086 rows in 423 s | yes |
| 30 minutes at peak | 25,001 a second; 118 of 45 million refused, all in one second | yes |
| Booking p99 within 1.25 times that at 6 million records | 152 ms against 145 ms: 1.05 times | yes |
| No drift | A typical second's p99 was 153 ms at the start and 148 ms at the end | yes |
| The invariants hold, and the bookings match the answers given | After the load, the 30 minutes, and the faults | yes |
| Nothing acknowledged is lost, and no anomaly, under faults at peak | None in a history of 407,103 attempts | yes |
| Keep to a memory budget of 1,024 MiB | 491 MiB at most | yes |
| 300 µs of CPU a transaction | 603 µs, and 509 µs at 6 million records | **no** |

## What was run

Each node had a virtual machine with 4 AMD EPYC cores. Four more machines drove a quarter of the load each, and one recorded the history.
The hosts were shared and busy: an hour earlier, an older build had taken 351 µs at 6 million records on the same machines. The network was
a tunnel that used the machines' own cores. Clocks agreed within about 1 ms. The nodes added the 20 to 150 ms of
[the freight cluster](../workloads/freight/cluster.toml).

**The data did not fit in memory.** A node had 700 to 1,230 MiB on disk, compressed, and a block cache of 224 MiB. All but about 1 GiB of
each machine was set aside as huge pages, for the whole run and the reference, which left about 500 MiB of page cache.
A read from the disk took 0.1 to 0.5 ms.

```sh
# The freight cluster file, with addresses, and with verify_lists copied like berth_plans and verify_tags like bookings
tidemark deploy cluster.toml --out trial --memory 1024 --inject-faults

# On each node's machine
echo $(awk '/MemAvailable/ { print int(($2 / 1024 - 1024) / 2) }' /proc/meminfo) > /proc/sys/vm/nr_hugepages
trial/nodes/NAME/start

# On each driver, for its own ports. All but the first add --no-schema to a load.
bench="tidemark bench --endpoints trial/operator/endpoints.json --sites CNSHA,AEJEA,ZADUR --workers 2 --timeout 5"
$bench --seconds 0
$bench --no-load --seconds 240 --warmup 20    # the reference; then stop every node and empty its data folder
$bench --records 600000000 --seconds 0 --settle 500
$bench --records 600000000 --no-load --seconds 1800 --warmup 30 --settle 200
$bench --records 600000000 --no-load --seconds 830 --settle 200    # for the faults, and beside it:

tidemark verify --dir trial/operator --beside --seconds 660 --clients 2 --pause 200 --record history.jsonl
tidemark verify --judge history.jsonl --fault-log faults.jsonl
```

## Latency

Every time on this page is the highest of the four drivers', in ms. Their p99s were within 6 ms of each other in these two runs.

| records | window | booking p99 | p99.9 | quote p99 | age of copies, p99 | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 6 million | 240 s | 145 | 160 | 10 | 255 | 0 |
| 600 million | 1,800 s | 152 | 189 | 12 | 264 | 118 |

| booking p99 of single seconds, up to minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 153 | 161 | 152 | 152 | 152 | 152 | 149 | 149 | 148 | 148 |
| highest | 296 | 349 | 209 | 951 | 892 | 362 | 542 | 870 | 967 | 505 |

The median moved with the time that the hosts took from the leaders. 21 seconds of the 1,800 were over 250 ms, and we did not find
why. In one of them some ports lost touch for about half a second, and so refused. No leader changed.

## What each node used

Over the 30 minutes. Each cell has the leader first. Only leaders send to other ports. CPU is that of the node's process.

| port | CPU, cores | peak memory, MiB | disk at the end, MiB | disk read, MB/s | disk written, MB/s | to other ports, kB/s |
| --- | --- | --- | --- | --- | --- | --- |
| CNSHA | 1.05, 0.47, 0.49 | 432, 372, 375 | 1167, 1159, 1173 | 8.7, 1.0, 1.2 | 5.6, 5.7, 5.7 | 305 |
| SGSIN | 0.78, 0.44, 0.35 | 433, 372, 373 | 1084, 1103, 1115 | 5.2, 0.6, 1.1 | 3.8, 3.8, 3.9 | 214 |
| CNSZX | 0.97, 0.36, 0.43 | 429, 369, 369 | 1105, 1120, 1120 | 7.3, 0.9, 1.4 | 4.6, 4.5, 4.8 | 205 |
| KRPUS | 0.81, 0.36, 0.26 | 426, 365, 360 | 1110, 1121, 1086 | 6.9, 1.2, 0.9 | 4.3, 4.5, 4.3 | 87 |
| NLRTM | 0.63, 0.24, 0.29 | 423, 370, 367 | 850, 843, 847 | 1.3, 0.3, 0.4 | 2.1, 2.2, 2.2 | 391 |
| AEJEA | 0.41, 0.26, 0.32 | 420, 348, 354 | 1089, 1102, 1103 | 3.4, 0.2, 0.3 | 2.6, 2.3, 2.6 | 132 |
| USLAX | 0.53, 0.22, 0.30 | 419, 357, 356 | 1214, 1231, 1227 | 5.9, 1.3, 1.4 | 3.0, 3.1, 3.1 | 211 |
| USNYC | 0.39, 0.14, 0.23 | 410, 348, 353 | 1107, 1114, 1109 | 3.7, 0.2, 0.3 | 1.9, 1.7, 1.8 | 184 |
| DEHAM | 0.40, 0.12, 0.15 | 392, 380, 356 | 1049, 1036, 1048 | 2.7, 0.5, 0.6 | 2.0, 2.1, 2.0 | 104 |
| LKCMB | 0.49, 0.20, 0.21 | 408, 347, 348 | 1207, 1211, 1205 | 3.5, 1.2, 0.6 | 1.8, 1.9, 1.9 | 61 |
| ESVLC | 0.51, 0.25, 0.28 | 413, 342, 347 | 832, 832, 807 | 0.8, 0.1, 0.1 | 2.1, 2.1, 2.2 | 94 |
| GRPIR | 0.35, 0.18, 0.23 | 408, 342, 348 | 1120, 1141, 1118 | 3.1, 0.8, 1.0 | 2.5, 2.4, 2.5 | 76 |
| BRSSZ | 0.20, 0.12, 0.08 | 390, 330, 337 | 879, 878, 874 | 0.7, 0.1, 0.0 | 1.1, 1.1, 1.1 | 80 |
| ZADUR | 0.19, 0.16, 0.23 | 396, 334, 337 | 1016, 1030, 1034 | 1.1, 0.1, 0.1 | 1.7, 1.6, 1.7 | 41 |

That is 15.1 cores in all, 118 MB/s written, and 2.2 MB/s between ports. At 6 million records it was 12.7, 69 and 2.1.

## The smallest machine

At the same size and load, cores were switched off under the running nodes, the tunnel's share included. Nothing was refused.

| cores | for | a typical second's p99 | the worst |
| --- | --- | --- | --- |
| 4 | 15 s | 139 | 145 |
| 2 | 63 s | 173 | 439 |
| 2, and 1 at the six smallest ports | 40 s | 378 | 1,141 |

**Two cores and 1 GiB serve**, but the busiest leader's machine, at 4,000 a second, then used 1.9 of them, and has nothing left for a
failure. Give 4 to a port above about 2,000 a second. One core is too few even for small ports: the slowest port sets the pace for all.

## Faults, at the same load and size

They came one after another, while [`tidemark verify`](../docs/verify.md#beside-other-work-with-faults-from-outside) recorded clients of its own at every node.
Their schema changes and fights over rows took a calm second's p99 to 164 ms. The p99 here is of answered bookings, in the typical and the worst second.
"Lost" counts requests whose connection broke or that had no answer in 5 s; the driver does not repeat them.

| fault | p99 | refused | lost | recovery |
| --- | --- | --- | --- | --- |
| CNSHA's leader loses power for 10 s | 163; 1,126 | 800 | 1,700 | Its port committed nothing for at most 0.74 s. The p99 was back in 2 s. The node voted 2 s after its start. |
| CNSZX's leader is paused for 10 s | 163; 607 | 1,000 | 1,100 | At most 0.57 s with no commit. The p99 was back in 2 s. |
| All of NLRTM loses power for 12 s | 152; 13,337 | 6,700 a second, or 27% of all transactions | 3,100 | Refusals ended 1 s after the restart, and its terminals' backlog in 5 s. The p99 was under 200 in 12 s. |
| 1% of all that nodes send is lost, for 20 s | 271; 388 | 0 | 0 | 1 s. |
| Seven ports are cut from the other seven for 15 s | 136; 555 | 9,200 a second, or 37% | 0 | Refusals ended in 2 s, and the p99 was back in 4 s. |
| SGSIN, an interior port, is cut off for 5 minutes | 151; 1,354 | 4,760 a second, or 19% | 0 | Refusals ended, and every copy was under 300 ms old, in 4 s. The p99 was under 200 in 11 s. |
| A follower's machine at USLAX is destroyed, and 80 s later an empty one starts | 167; 538 | 0 | 700 | It copied the store in 23 s, and voted within 24 s. |
| A rolling restart of all 42 nodes in 47 s | 368; 847 | 0 | 83 | The p99 was back 1 s after the last. |

**The history kept all 16 promises.** None of its 191,024 acknowledged writes was missing at any node of any holder. The run before it
had [understated lags](full-scale.md#a-ratchet-in-the-clock-found-by-the-history), whose cause was then fixed.

Power loss dropped unsynced writes, and closed no connection. Cuts were made in the network, and terminals still reached their ports.
The shares that were refused count quotes too, which are reads and go on. Eleven ports copy NLRTM's rows, and losing it refuses **81% of bookings**.
The restart's 83, out of 1.2 million, lost their connection; an application repeats such a request with its id.

## What was not run

- The history is of `verify`'s own tables, at about 600 attempts a second. The 25,000 are checked by the invariants alone, which see the final state
  and allow for unknown outcomes.
- Anything near the hour after which feeds begin to expire. The disk was still growing by about 10 MiB a minute.
- A slow disk. A reference as long as the main run.
- Faults on 2 cores, or more than a minute on them. The empty machine kept 4.7 GiB of its memory.
