# Ten minutes without a port, and a power cut

Two things that the simulator cannot show: what an outage costs in real memory and disk, and whether a sync is really a sync.

## The outage

42 nodes with 256 MiB of cache and buffers each, 6 million records and 25,000 transactions a second offered, all on one 8-core virtual machine,
which that fills. One run each, at commit 9386366. The port was cut off for 600 s.

| | `acyclic.toml` without KRPUS | `cluster.toml` without NLRTM |
| --- | --- | --- |
| why this one | It holds much, and nobody needs it, so all others write at full rate. | Eleven ports copy it, so they all pin snapshots. |
| largest node's memory, at 2 and 10 minutes | 276, 282 MiB | 234, 269 MiB |
| all disks, at 0, 5 and 10 minutes | 1.2, 3.7, 4.9 GB | 1.2, 2.7, 2.9 GB |
| largest stream kept | 60 MiB of the 1,024 allowed | 5 MiB |
| most pins at a node | 4 | 6 |
| caught up after | 63 s, so about 10 times the write rate | under 4 s |
| invariants | hold | hold |

The disks had not levelled off in the first case. Logs (512 MiB a node), streams and change feeds (1 GiB each) have limits that ten minutes do not reach.
The machine had no CPU to spare, so catching up cost other ports refusals; these runs say nothing of latency.
Without NLRTM about three quarters of the bookings were refused, at once. That is the price of never booking on a stale plan.

## The power cut

Twice, all 42 nodes lost power at once under load, on a disk that drops whatever was not synced. Clients at four ports noted each acknowledgement
elsewhere. All 16,290 acknowledged rows were there afterwards, at the owner and at a copy, with no operator. So were 36 whose answers were lost.
