# Growth: more ports, real delays and drifting clocks

**The problem.** A transaction's cost should not grow with the number of ports, but nothing had run with more than 20 sites.
[past-runs.md](past-runs.md#growth) has the curves. The cost hardly grew. What broke was elsewhere.

**The networks.** Tiling the 14 ports would have kept every cycle inside one tile, and proved little. So each port draws three
partners in its region and one anywhere. At 100 ports the plan's longest trip is 70 ms with no overseas partner, 105 with
one, 138 with two and 143 with four. With four it is 158 at 333 ports, and planning takes under 1.5 s. The
order cuts long cycles many times, so the wait follows the longest link and not the size.

## The cost

We expected marks, the schema's stream or the timetable's gossip to go everywhere. They go only to partners, and the simulator's
messages, bytes and log entries a booking are flat up to 999 nodes. On real nodes, no function's share of the profile was 0.3 points higher at 100
ports than at 14.

One thing did grow: each log entry's view copied an inbox for every site. That was 11% of an early profile of the simulator at 333 ports. It
now copies only those in use. The simulator's time for a booking went from 435 to 397 µs there, and from 355 to 343 at 100 ports,
which one run each cannot tell from noise. A site that changes the schema still gets an inbox and connections for every other.

## Injected delays had hidden the time to connect

Two of three starts of 100 ports refused the schema: "site R7P21 is unreachable". A site got 450 ms and one round trip to answer its
first ping, and the leader was making nearly 300 TLS connections at once. Worse, a connection takes four round trips, and injected
delays apply only to the frames that follow. So we put three sites 150 ms apart in the network itself, and restarted one
site's nodes in turn, twice round, at 500 transactions a second for each site. Two runs each:

| | the first change of schema | writes refused (`55T01`, `55T02`) | longest time without a commit, ms |
| --- | --- | --- | --- |
| before | refused twice, then done | 1,015 and 1,039 | 350, 340 |
| after | done, in 1.3 and 1.4 s | 0 and 0 | 170, 150 |

A restarted node had no connection to other sites until it led, and was then silent for long enough to be taken for lost. More
patience for every peer would have slowed the refusals at a real cut. Instead every node keeps a connection to all nodes of its
site's neighbours, and only a stranger gets time to connect. The schema then went in at the first try in all three final runs of 100 ports.

## Clocks that drift apart lengthen the period

An hour after the first runs, the same networks were much slower, and in one the p99 crept from 91 to 131 ms within 40 s.
We suspected a new commit, and then that open fences made a round's measure feed on the period. Neither the simulator nor one machine showed it.
The machines had no NTP, and gained up to 24 µs a second on each other: their clocks were by then 160 ms apart.

| booking p99 of the median region, ms; two networks each | 14 ports | 50 ports | 100 ports |
| --- | --- | --- | --- |
| clocks left alone for over an hour | 111, 116 | 181, 162 | 216, 203 |
| the same build and networks, clocks set before each run | 89, 98 | 121, 128 | 154, 171 |

Sites at the top of the order follow their own time. A site jumps forward to a reading from afar, but the reading is as old as its
journey, so a difference of up to that journey remains. A round that starts by a fast clock and ends by a slow one is longer by
as much, and the longest round sets everybody's period. This may also be the slow rise in [the first full-scale run](full-scale.md); we did not test that.
Allowing for the journey would remove it, but could make `lag_ms` an underestimate, and was not tried. The curves for records,
terminals and nodes, and the surges, were measured before we knew, with clocks left alone.

## Following the deployment steps

On three machines, with systemd 252 as the first process of a namespace: the unit, refused logins and faults, a rolling restart, a kill, an
emptied disk, new certificates, a load that was killed and resumed (2,000,000 rows, each once), and a backup. All worked. The unit is now
confined further: `systemd-analyze security` gives 1.8, from 7.3. Those machines could not raise limits, so `LimitNOFILE` and `LimitNICE` are untested, as is a real boot.

Then one node of every port was restarted at once, three times, at peak. The script took a zombie for gone, as an earlier one had, and five nodes
failed with "address in use", which cost some ports their majority. A node now waits 2 s for its ports and its folder. With the same script, the servers refused nothing and the
invariants held. **But 5,549 requests, 0.3%, met a closing connection, and the p99 was 2 s.** The one driver's network dropped packets, and may be
most of that: with drivers on the nodes' own machines, at 1,000 a second for each port, it was 0.04%, and 260 to 580 ms. Clients need request ids.

## Runs that are not in the figure

- The first rounds for terminals and nodes, on machines of which one was losing 22% of its time to its host. Their p99 was 142 to 229 ms,
  and one had 449 refusals in a single second. Two more points were cut short by our own schedule.
- A first series for ports, on `8c2304f`: 540 to 580 µs at 14 ports, 545 to 576 at 50, and 543 in the one run of 100 that started.
- The split port's run at 4,000 a second had 711 refusals, all in one second. We did not find the cause of either burst.
