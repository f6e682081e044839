# One sick port must not slow the rest

**The problem.** With one lane, slow disks at a port with 2% of the load took the p99 of ports that do not trade with it from 150 ms to over 1,000, and recovery took 20 s.
Two lanes already kept bookings local. But the simulator showed what was left: the shared lead ran to its limit of 1,200 ms, replans everywhere took 1.5 s or were refused, and all that was no better five seconds after the cure.

## What was done

1. **Nothing is shared any more.** With [an early lane that alternates](alternating-early-lane.md), there is no period and no lead for a sick port to stretch.
2. **The sick port allows for its own delay.** It measures how long its entries wait for a majority, and by how much most of its round trips exceed the plan's. It then runs its early clock and its
   summary mark that much further ahead (`late/mark_delay.rs`), so they reach the holders in time. The other way would be for each holder to trail it. But then every booking there uses old plans, and every
   sell-out and replan there waits. The second worst of the last four windows of 0.4 s counts, so one stall changes nothing, and a cure shows in 1.2 s.
3. **No clock stands for a copy that is over 600 ms behind it.** The transaction waits without a turn, and is refused if that lasts. This also applies to the sick port itself, whose early clock is now far ahead of
   everybody's marks. So a port whose commits take a second refuses its own replans. I chose that over serving them in 2 s, because each would make its marks a second late at every holder.
4. **Proof that a slow peer is there comes sooner.** A late write needs an answer to a ping from the last 450 ms. At a round trip of 350 ms, waiting for a heartbeat at each end used up the rest. Such peers are now
   pinged every 12 ms, and a committed entry counts as proof of the peer's majority, which heartbeats showed up to 100 ms late.

## In the simulator

The `freight` example at 3,000 writers a second, sick for 6 s from the start of the window. One run each; p99 in ms at the *other* ports, for transactions that do not read the sick one.
Bookings had a p99 of 6 to 8 ms in every case, before and after.

| | replans before | two seconds after the cure | replans after | two seconds after the cure |
| --- | --- | --- | --- | --- |
| cluster, ZADUR's syncs 450 ms slower | 1,539 | 1,758 | 749 | 476 |
| cluster, NLRTM's likewise | 4% refused | 1,757 | 865 | 424 |
| cluster, NLRTM's link 200 ms slower | 943 | 1,127 | 908 | 407 |
| dense, BRSSZ's link likewise | 1,189 | 1,589 | 878 | 329 |

Healthy, these builds gave 377 on cluster and 329 on dense. A slow *link* still slows replans everywhere, since the slow port's turns are on cycles through all the others.

## What only real disks showed

ZADUR's three nodes shared one virtual disk, capped at 20 operations a second for 25 s. The other 39 nodes were on that machine and two more, at 8,000 transactions a second. Other ports' bookings
stayed at a p99 of 10 to 17 ms. But ZADUR changed its leader three times, each election on those disks silenced it for up to 2.4 s, and 4,000 transactions at other ports were refused for that.

Raft's library has a follower hold *every* message until its log is synced, answers to heartbeats too. With syncs of 400 ms the leader heard nothing for an election timeout, and stepped down. Such an answer promises only the term, so it
now goes at once if the term is on the disk, unless the disk has hung for 1.5 s. And a leader whose own sync is slow now hands over only if the others' are prompt. No script had slowed all three disks of a site for long.

The same cap was then applied again. For 29 s there was no election, no other port refused anything, and their bookings had a p99 of 8 to 20 ms in each second, at the ports that read ZADUR too.
Then the disk grew slower still, the leader stepped down, and eleven seconds of elections followed, during which the ports that need ZADUR refused writes. A vote took longer to sync than the election timeout, so every candidate
began again before it could win. A member now puts off its next election by twice the time that its last vote took to sync. A script shows that; it has not been run on real disks.

Recovery on real nodes was seen only in the first run, where refusals ended and ZADUR's bookings were back at 6 ms within about a second of the cure. With NLRTM's link 200 ms slower for 13 s of a 25 s run, bookings had a p99 of 15 ms and replans of 707, and nothing was refused.
