# What an idle second costs inside a site

**The problem.** A hundred ports took [7 to 9 cores at 50 transactions a second](a-hundred-ports.md), against a target of 2.5. This page is about the part that a site spends on itself.
**That part is smaller now, and the target is still missed.** Most of the rest is the leader's work for its neighbours.

## The count

24 ports of three nodes, with no load, by `/proc/*/task/*/schedstat`. The machine was busy with compilers and the build had no LTO, so wake-ups mean more here than times.

| thread | wake-ups a second, each | for what |
| --- | --- | --- |
| a leader's core | 255 | Its tick 20, its beat for other sites 20, hellos 40, answers to heartbeats 40, and entries and other sites the rest. |
| a follower's core | 80 | Its tick 20, the leader's heartbeat 20, the other follower's hello 20, and two for each of about 7 entries. |
| client | 22 | Seven tasks that look for work, each by its own timer, and the recorder's probes, which those set off. |
| log | 22 | Three for each sync: the queue, the write and the flush. |
| recorder | 20 | Samples. |

A wake-up took 70 to 290 µs whatever it did, since all of it runs cold. So the aim was fewer wake-ups, and less code in each.

## What was built

| change | by itself |
| --- | --- |
| **Followers take their beat from the leader** (`consensus/src/beat.rs`). They answer each heartbeat with their hellos, and tell each other only at every other one. The leader's tick falls on its beat for other sites. | Followers' wake-ups fell from 4,181 to 3,085 a second, and their time from 0.64 to 0.55 cores. |
| **The tasks that look for work share one timer** (`front/src/looks.rs`), and the recorder does not probe a thread that is that quiet. | Client threads: from 1,394 to 524 wake-ups, and from 0.13 to 0.08 cores. |
| **A quiet recorder samples twice a second.** Its stopwatches keep their longest piece, and the core thread times its own oversleeping, so a short pause is still called a pause. | From 1,167 to 128 wake-ups, and from 0.079 to 0.014 cores. It gains nothing on a node that keeps stalling. |
| **Turns that bring only Raft's news leave the leader alone** (`core/src/node/dozing.rs`). | Not measured alone. By the profile it spares about 40% of the leader's polls, whose fixed part was 14% of all CPU on 50 ports. |
| [The code in huge pages](inside-a-site.md#huge-pages) | From 8.4 to 7.0 cores on `world` at 50 a second, in one run. [Later runs found no gain](the-build-and-its-pages.md). |

The first three are from 20 ports at 10 transactions a second, with the builds running side by side on the same six cores.

On a quiet machine with 32 cores, just after loading 2 million records, `world` at 50 a second took 8.9 cores at `f538d883` and 8.4 with the first four changes. That is one run each, and it is before the
changes to what travels between sites. **So these gained only 5%.** I had taken the wake-ups for the cost, as the earlier page did. But the profile has four fifths of a core thread's time in our own code, mostly in walks over all neighbours.

## Failover

**Nothing is slower, in a busy site or a quiet one.** Heartbeats still go every 50 ms, and a follower stands for election 350 to 600 ms after the last, or at once if the connection closes. A first booking finds nothing asleep that it needs.

On real nodes with no load, the leader was paused twelve times in each build. The next led after 415 to 609 ms, with a median of 457, and at `f538d883` after 405 to 607, with 465. It was not timed under load, where the timers are the same.
`verify` found no anomaly in 110 s of faults, and a cluster was upgraded under load from the real `9dc97aed`.

Two things had to be kept for that:

- **A follower's ticks keep their own phase.** It runs them late, when the heartbeat comes, but counts them as they fell due. Had it simply ticked at each heartbeat, both followers would have timed out in the same instant in one election of five, by calculation.
- **Pings to a far site had no timer.** Over a round trip of 300 ms they must go more often than the beat, and went in whichever turns the hellos happened to bring. They now have one.

The leader's proof of its majority is at most one heartbeat and a round trip old, where it could be two heartbeats.

## Not built

| option | why not |
| --- | --- |
| Heartbeats 100 ms apart in a quiet site | By estimate 0.25 cores in all. A follower's proof of its leader would be 100 to 200 ms old, so a pause of 250 ms, and not 350, would refuse a booking. To credit the time for which the echo was held mends that, but then a one-way cut takes 550 ms to show, and 500 is promised. The leader wakes every 50 ms for other sites anyway. |
| Followers that do not wake for each other | It saves 10 wake-ups a second each, but votes and claims to rows come on the same socket. |
| Tasks that wait for a change of the schema, and have no timer | About 0.1 cores. Counters and the progress of an index are rows, which no such signal would cover. |

## What limits it now

With the changes to what travels between sites as well, those 20 ports took 1.30 cores and 8,000 wake-ups a second, beside 2.34 and 16,500 at `f538d883`.

| thread | cores before | after | wake-ups a second after, each |
| --- | --- | --- | --- |
| leaders' cores | 1.04 | 0.75 | 165 |
| followers' cores | 0.72 | 0.30 | 46 |
| logs | 0.30 | 0.11 | 29 |
| client threads | 0.14 | 0.09 | 10 |
| recorders | 0.08 | 0.01 | 2 |

The leaders are over half of it. Their profile is flat: sockets and epoll have a fifth, and the largest piece of a poll is `Detours::lead`, then `Terms::review`, which goes through every late fragment each time.
Next, have those two look only when something has changed. After that it takes fewer entries: each step of a quiet site's clocks is two or three syncs and some thirteen wake-ups, and a mark that nobody will read need not be logged.

## What the new timing showed

Four scripts of the simulator had passed by the luck of their dice or of a phase. One restarted every node in the instant in which it stopped them, so a ping from before the "long stop" could arrive after it. One gave a rebuild three seconds,
though the simulator may hand out five old snapshots in a row. One staged a race at a fixed delay. One compared two worst waits that were both chance draws of a slow store. Each now stages what it says.
`a_port_with_slow_disks_holds_up_no_other…` is of the same kind, and was left as it is: with one other order of its disk's draws, a lag was 102.7 ms against its limit of 100. That order came of aligning a lone node's tick, which sends no heartbeats and so is not aligned.
