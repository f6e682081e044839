# A hot row's turn is mostly waits for a core

**The problem.** A hot row's turn took [13 ms where 3 would do](what-refuses-a-block.md#a-turn), and `orm` at 25,000 a second had 8 to 13% of its bookings refused.
The target was under 0.1%, with 200 and 350 ms. **It is missed, and a block's CPU did not fall.** On a calm host four runs had about 6% refused, where one without these changes had 13%. On a host that withholds cores it still collapses.

**The cadence is not the cause:** a grant's entry was hurried already, and under 1 ms of a turn is the work of its statements. A turn passes through about sixteen wake-ups on a machine that is 85% full.
Its threads wait for a core as long as they run, and the busiest leader's most of all. It runs for 0.55 of the time and waits for 0.38, since the threads that it wakes displace it.

## A turn

A trial build stamped each step at the busiest port, in its three nodes and in the load generator. It had a switch for each change. These are means in ms over that port's turns at its busiest rows, with `orm` on `dense` at 25,000 a second and 32 cores.
Each column is one run of 4 s on the same host. All have [the first changes to windows](keeping-a-hot-row-busy.md) of the same hours, and the stamps cost a few percent of the CPU.

| | none of these changes | no shares, and holders first | and kept cores | the floor |
| --- | --- | --- | --- | --- |
| from the grant until its entry is sealed | 1.6 | 1.3 | 0.3 | 0 |
| until the deciding disk begins | 1.6 | 2.0 | 1.0 | 0.2 |
| its sync | 1.1 | 1.1 | 1.0 | 0.6 |
| until the leader has applied it | **7.2** | **6.0** | 1.2 | 0.2 |
| until the block's session has the grant | 2.1 | 1.3 | 1.3 | 0.3 |
| four answers reach the client | 3.6 | 1.8 | **2.8** | 0.2 |
| four statements reach the session | **6.4** | 2.1 | **2.8** | 0.2 |
| the replay and the statements | 0.3 | 0.3 | 0.3 | 0.3 |
| COMMIT reaches the leader | 3.0 | 2.6 | 0.6 | 0.1 |
| until it has run | 4.6 | 2.8 | 0.4 | 0.1 |
| until the next grant | 0.9 | 0.3 | 0.3 | 0.1 |
| **in all** | **32** | **22** | **12** | about 2.5 |
| bookings refused | 13% | 15% | 5.6% | |
| their median | 400 | 463 | 300 | |
| servers' µs a transaction | 948 | 964 | 940 | |

In the middle column the five busiest ports also had two client threads, and leaders counted as busy only by the time that they ran. The floor is an estimate. The earlier 13 ms were measured in another way, on a quicker host.

## Each change

**The evidence is weak.** A run that falls behind collapses, so one setting has given anything from 6 to 35% refused. We had two hosts, and the second withheld up to 48 core-seconds from its first runs. Those are marked *.

| change | figure | without | with |
| --- | --- | --- | --- |
| **No shares of the cores on a nearly full machine** (`server/src/core_share.rs`). With them six cores were idle. | refused, on the first host. The runs without shares also had 4 or 8 workers, and four had kept cores. | 7 to 48% in 20 runs | 2.6 to 4.3% in five; 3.9% with no kept core |
| The same, by itself | refused, on the second host | 42% | 15%; 32%* |
| **The busiest sites keep a core for their leaders** there. | the leader's four parts of a turn, on the first host | 4.7 | 2.2 to 3.3 in four runs |
| The same | those, on the second | 12.7; 15.5* | 2.5, 4.0, 5.0; 3.3* to 27* in six |
| The same | refused, on the second | 15%; 32%* | 5.6, 6.1, 6.2, 6.4%, and 33% without the next change; 9* to 45%* |
| **A block that has stood in line goes ahead of its thread's other sessions** (`front/src/precedence.rs`). A queueing thread also looks at its sockets after four tasks, and not 61. | the time that a turn spends behind other sessions | 5.5, 6.5, 9.3* | 1.7, and with two client threads 1.6 and 1.9; 2.3* to 7.9* |
| **Requests for windows and rows are not run ahead.** Nothing of those runs was kept. | | not timed apart | |

**The first two help only where several sites share a machine,** as in the benchmark. Kept cores need a `[load]` in the cluster file. `bench` keeps its workers off them, and is otherwise the same.
Since those runs, only sites with 1.2 times the mean load keep a core, and at most a sixth of the cores are kept. That changes nothing on `dense` with 32 cores.
A bare call had 3.0 / 7.6, 3.3 / 8.8 and 3.4 / 8.9 ms for 619 to 668 µs. On that host, with the switches off, it had 3.3 / 7.6 and 3.5 / 8.9 for 635 and 686. Its machine is 60% full, so it keeps its shares.

## What failed

| tried | what came of it |
| --- | --- |
| Fewer workers in the generator. On 26 busy cores at 16,000, four for nine took a turn from 15 ms to 9. | At 25,000 with the old server, 15, 8, 6, 5 and 4 workers had 28, 25, 16, 42 and 23% refused. With few, a holder waits up to 15 ms behind its worker's other terminals, and with many the workers wait for cores. The default stays. |
| Giving way only once, and looking at the sockets after 61 tasks. | A turn still spent 2.2 to 2.8 ms behind other sessions. |
| Two client threads at the five busiest ports. | One run was the best of four on 26 cores. On 32 the runs were no better, and the threads waited half as long again for cores. |
| Real-time priority, or more weight, for leaders or workers. | The wait moves to the others. With all urgent threads so, the runs ahead starved. |
| Applying a commit before the leader runs anything, shorter polls, questions 20 ms apart, shorter slices for the log's thread. | Nothing that could be told from noise. Most of those runs had collapsed. |
| Hurrying a grant only if another block stands in line; entries 12 ms apart. | 7 and 19% refused, in one run each among others with 37 to 42. They deserve longer runs. |

**Our wrong guess was that replays cost much.** That of a grant takes 0.1 to 0.2 ms of a turn.

## What stands in the way

- **CPU.** The servers take 23 cores and the generator 4. Client threads are 11 of those, and core threads 9. Their profiles are flat: after the kernel's sockets and wake-ups, which are a quarter of a client thread, no function of ours has 2%.
  A small port's leader takes over half as much as the busiest one's, mostly for entries, packets and pings.
- **The client's four round trips** are now half of a turn. Under 1 ms of their 5.6 is spent behind the same worker's terminals, and 1.7 behind other sessions. The rest is waiting for a core.
- At 12 ms a row serves 83 blocks a second at most, and the busiest is offered 142.
- **Not built:** a follower that learns of a commit from the others' disks, without the leader's turn. That would save up to 1.5 ms, but changes Raft.
