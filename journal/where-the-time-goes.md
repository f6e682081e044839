# Where the time goes

**The full size runs:** 100 ports, 300 nodes, a billion records, 100,000 terminals and 25,000 transactions a second, with TLS and `"carry"`.
A booking takes about three times the hardware's limit at the median port, and seven times its CPU. **The p99 is 87 ms, against a target of 50.** The machines mostly wait, and the tail is that of the slowest machines.
This is of `5578debd`. [The same table for `0ccc6dbd`](full-size-again.md#the-table) is newer.

## The questions

One 32-core machine is full at 15,000 a second among 100 ports, and has room for neither a billion records nor blocks at peak. So only more machines can say:

1. Do 100 ports start, and take their schema, unaided and within a minute?
2. At full size, how far is a booking from the hardware's limit, and is the rest computing, a long tail, or waiting?
3. At what rate does `world` break, and why?
4. Are blocks on `dense` refused at 25,000 a second only for lack of CPU?
5. What do three ports that are cut off, a hub's lost leader and a port's lost power cost the others at peak?

[Another entry](pushed-to-the-limits.md) answers the last three, and has a later build at the same size.

## The table

The plain build of `5578debd`, on 100 virtual machines (AMD EPYC): 8 cores for each of the 14 busiest ports, and 3 for each other, 370 in all.
**A port's three nodes and its terminals shared one machine.** Round trips between ports were injected. Each row is one run.
The shares are of all cores' time, until 90% of the machines had finished. *Stolen* is time in which a machine was ready and its host ran something else.

| phase | took | the limit, and how it was counted | half; 90%; all had finished | computing | sending | disk: working; waiting | waking threads, and other kernel work | stolen | idle, and what for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 2.9 s | 0.35 s: a round trip to the furthest port | 2.3; 2.4; 2.9 s | 15% | 9% | 2%; 2% | 11% | 14% | 46%: elections, and the other ports | Slower machines: the last three had 49 to 63% stolen. |
| Schema \* | 2.4 s, at the first try | 0.5 s: to the furthest port, back, and there again | 1.9; 2.1; 2.4 s | 7% | 5% | 1%; 1% | 6% | 11% | 71%: every port's answer | Slower machines: the last four had 46 to 70% stolen. |
| Load | 166 s | 1.8 s: the 94 GB that are kept, written once to 100 disks at their median of 530 MB/s | 79; 107; 166 s | **54%** | 3% | 2%; 0% | 6% | 8% | 27%: finished, or a large machine with two loaders | More work on a small machine: the last four wrote 4.3 to 5.7 GB, and the median 3.0. The last two also had 30% stolen. |
| Steady run, 60 s: **a booking** | **4.7 ms typical; 87 ms for the slowest 1%** | **1.4 ms** typical, and 13 for the slowest 1% at the typical port: the skeleton, below | Ports' medians: 3.6; 10; 45 ms. Their p99: 40; 142; 1,620 ms | 12% | 5% | 2%; 2% | 7% | **16%** | **57%.** A booking is 79% in its port's log, 10% in line at the leader, 4% without a leader, 4% asking eager peers, 2% computing, and under 1% waiting for partners' marks. | Slower machines. The worst had a disk that stood still for up to 1 s, and the next four had 17 to 61% stolen. |
| The same: a quote; a replan | 0.85, 98 ms; 1,055, 2,082 ms | 350 ms for a replan: a round trip to its furthest holder, at most | | | | | | | A quote is 89% waiting for partners' marks. A replan is 71% waiting for its holders to see it, and 16% for their grants. | |
| The same: the nodes' CPU | 61 cores, or 2,450 µs each | 9.1 cores, or 365 µs: the skeleton | | Core threads 32.5 cores, clients 10.5, compacting 6 | | Logs 6.9 | | | Threads also stood ready in the run queue for 36 cores' worth. | The busiest hub used 2.9 of its 8 cores. |
| Invariant check | 42 s | 0.2 s: 2.4 billion rows at the skeleton's 24 ns each, on 370 cores | 22; 27; 42 s | 24% | 3% | 1%; 0% | 4% | 7% | 63%: a port's check is one scan at a time, at 0.8 µs a row | Slower machines: the last had 49% stolen. |

\* From a second start on the same machines, with each port's nodes on three of them. The first also succeeded at once, within 8.4 s, but its timer was started early.

All 25,000 a second were done, 14 of 423,000 bookings were refused, no sampled booking used a stale plan, and the invariants held. A second run had 4.5 and 83 ms, and gave the requests' shares. Connecting the terminals took 10 s.

## How it was measured

- [`bench --hosts` and three scripts](../workloads/freight/hosts/README.md) give the phases and the shares. Idle, stolen and waiting for the disk are from `/proc/stat`. The rest is split by the stacks that `perf` sampled on every core.
  Of the 97 busy cores in the steady run, the nodes had 61, the drivers 5, the samplers 2, and the machines' own tunnels and agents the rest. What the idle cores wait for in the first three phases is reasoned, and not sampled.
- A request's shares are from `pg_stat_activity`, twice a second at every port: 6,078 samples of bookings.
- **The skeleton** is a C program with a port's pattern of I/O and no SQL, TLS or other ports: three processes, TCP, and a commit once two have synced. It ran on all 100 machines at once, each at its port's rate, for 30 s.
  Its p99 was 2.7 ms on the tenth best machine, 11 on the median one, 30 on the 90th, and over 100 on the worst. **So these machines cannot show a p99 of 5 ms for any program.**

## The tail is the machines'

| stolen from the port's machine | ports | booking median and p99 at the median port, in ms |
| --- | --- | --- |
| under 3% | 19 | **2.6, 8.2** |
| 3 to 10% | 27 | 3.2, 19 |
| 10 to 25% | 34 | 4.1, 49 |
| more | 20 | 10.7, 114 |

The second run gave the same within about a fifth. A calm port keeps its p99 beside ports that are a hundred times slower, so one-piece bookings do not pass lateness on. `dense`, on the 14 large machines, had 5.1 and 58 to 69 ms with about 800 µs.
So `world`'s p99 is within twice `dense`'s, which was the aim, but the machines' noise fills both.

**We expected three machines for a port to cut the tail,** since a commit needs only the two quicker. It made it worse: 12 to 14.5 ms, and a p99 of 116 to 197.
A hop between these machines takes 2 ms or more and passes through a tunnel's threads at both ends, and so does a terminal's request. Real machines in one room would not pay that, so this says little about them.

## What stands in the way

| where | the measurement | what to do |
| --- | --- | --- |
| A booking's tail | It follows the stolen time, and 89% of a booking is its log and its leader's line. | Wake fewer threads for each booking, since each wake-up is a chance to wait for the host. Measure the rest on machines of our own. |
| CPU, at seven times the limit | Core threads take 8 cores at rest, 17 at 5,000 a second and 33 at peak. A hub's profile is flat: `memmove` has 2.5% and no function of ours over 1.1%. | The cost is for each entry and packet, and not for each booking: 50,000 a second need only 9 more. So make fewer of them at small ports. |
| A slow disk | On the machine with the bad disk, and nothing stolen, a core thread was blocked for up to 819 ms. That was probably a read, since rows are no longer all in memory. | Keep every read of the disk off that thread. |
| The load, at 90 times the limit | It computes: 6 µs for each stored row, of which compacting has 40%, running COPY 32%, applying 9% and the core threads 9%. It writes four times what it keeps. | Rows arrive in order, so write each batch as a sorted file, and have the store take it whole. |
| The check | One core a port. | Scan a port's voyages in several parts. It is not on any user's path. |
