# Bad lines, and repair that does not feed itself

**The problem.** Faults of machines were cheap, and faults of lines were not. Real TCP over shaped lines showed a port that never caught up,
one that never reconnected, and leaders that handed over in circles. On 16 machines, 100 ports never started. Each time the store's own
remedy was most of the load. The simulator and `tidemark fault` had no bandwidth and no handshakes, and so could show none of it.

## One design

`base/src/repair.rs` has a backoff with jitter, a budget, the range of recent samples, and a patience that follows the round trip.

| repair | backs off | budget | acts only if |
| --- | --- | --- | --- |
| Redial | 20 to 280 ms | 256, then 100 a second, for each node | The kernel has had no answer for 1 s and four measured round trips, or for 30 s on an idle connection. |
| Search for a detour | To an eighth of its pace, at once on a troubled link | 6 bursts, then one a second, for each site | The link is quiet for longer than its own recent lapses and its excess round trip explain, and no data is arriving. |
| Survey | Rests of 1 to 15 s | | The trouble is new. |
| Handover | 12 s to 5 minutes, for slowness | 2, then one in 10 s, for each member | A follower is faster by twice its own noise, on a line that the stream does not fill. |
| Sending again | After a repeat that is lost too, 8 kB until that arrives | 3 with no reported gap, then one in 3 s, for each holder | |

The first few of each go at once and unchanged. That is what keeps a clean fault as cheap as it was.

## Dialing

| option | why not, or why |
| --- | --- |
| Double the patience after each timeout | A round trip of 1.5 s needs 6 s, and the tries that fail first take 9 s more. |
| A patient handshake beside a quick one | The listener finishes half a round trip before the dialer. Dropping the loser can close a connection that the peer has taken, and within a site that looks like a death. |
| Race only the TCP connects, and give the one handshake 10 s | Chosen. The kernel still ends it early if the line drops. |
| Bound the dials that are open at once | Dead sites would hold the places, and DDL calls every site at once. Only *re*dials are bounded, by rate. |

With a user timeout of 1 s, Linux ends an idle connection at the first lost keepalive, whatever the count of retries. Every connection was probed each
second, and there are tens of thousands at 100 ports. We take that for the cause of the failed start, by reading: **it has not been run on separate machines again.**

## Pacing

| option | why not, or why |
| --- | --- |
| Halve the window when pings are 100 ms late | A line that has only become longer starves the stream, and so does a busy host. |
| A window that aims at a delay, as LEDBAT's | The same, and it takes many round trips to recover. |
| A second connection for bulk | Pings would never wait in a socket. But TCP still fills the router's queue, and the simulator could not test it. |
| The best recent rate of delivery, times the round trip and 150 ms, as BBR's | Chosen. One late report does not shrink it, and it needs no new message. |

**One guess stays.** A new detour still sends what was under way again without a reported gap, since waiting costs a round trip of the detour. That is now one paced window,
comes out of a budget, and is not done while a backlog fills the line.

## What went wrong

- **Pacing alone gained almost nothing among 14 ports**, although it cured three: 34% of the others' bookings were still refused beside a bulk load. By our sums, 13 ports that
  each look for a detour to one thin port send it over 10 Mbit/s of certificates, and probing the links of 13 detours takes 1.5 Mbit/s more.
- A record larger than the window made the stream stop and wait, and the low rate then kept the window small. A lone record now counts as draining.
- After a needless repeat, the report of the first copy looked like six times the line's rate. What was sent twice now measures nothing.
- A line that became exactly 250 ms longer looked full, and the window shrank for good. A sudden rise with no burst before it is now taken for distance.
- A detour under jitter never ended, since its link was probed only as often as the learned silence, and no run of echoes was unbroken.

## Measured

One run each unless it says otherwise, on three cores of a machine at a load of 30 to 140. The new program was a debug build, and the old one a release. Stages are cumulative.

| what | at `9dc97aed` | after | by which change |
| --- | --- | --- | --- |
| Real TCP: down for 3 s, and back 300 ms slower | never | writes after 3.3 s | dialing |
| 16 ports under 400 ms of jitter: elections in 30 s | about 100 | 1 | the survey |
| Simulated, 3 ports under 100 ms of jitter: probes among all messages | not run | 40% with the margin alone, 18% with rests of up to 8 s, 11% with 15 s | the survey |
| The same under 400 ms | not run | 42% while a detour lingered, then 12% | detours |
| Real TCP, 3 ports: 4 MB that need 8 s | not in 60 s; 30 MB and 174 detours | 17.7 s, 8 MB and 78 detours with a window alone; 10.7 s, 4 MB and 5 detours once a backlog held off detours and packets were small | pacing |
| Real TCP, 14 ports: a load beside a 4 Mbit/s line, others' bookings refused | 39% | 34% with pacing; 8% with small probes and no haste on a troubled link | detours |
| The same: down for 10 s, and back at 4 Mbit/s | never, by the earlier trial | back in 2 s, and then 0.3% refused | all |
| Real TCP, 14 ports, on the final program: the same load | 39% | 6% | |
| The same: down for 3 s, and back 500 ms slower | refusals for 13 s more | for 5 s more | dialing |
| The same: 500 ms slower each way for 12 s, others' bookings refused | 16% | 26% before the window grew faster on long lines, and the pings were rewritten; then 3% and 12% | not separated |
| Real TCP, 3 ports: back with a round trip of 1.5 s | not run | connected after 7 s, and writes after 19 to 21 s in three runs | dialing |
| A cut link: the longest gap in a copy, median of five | 292 ms; one way 288 | 288 ms; one way 277. It was 308 and 298 while any data put off the search | |
| A killed leader: the longest gap in its site's writes and in a copy, median of five | 41 and 160 ms | 34 and 151 ms | |

800 seeds with the new faults passed (`simulate --lines`), the last 600 on nearly the final program.

## What is left

[The second half](slow-is-not-lost.md) has slow ports, large messages, compression and jitter at 100 ports. This was left after it, and [the third part](the-table-of-bad-lines.md) says where it stands now:

- **Marks wait behind bulk**, since they are in the stream, and nothing slows the load. While a thin line carries a load that does not compress, its port's bookings that read the loading port are refused.
- **Under load, a port that returns over a very long line is readable late.** At a round trip of 1.5 s, writes that need only its answer return after 6.5 s, but those that read its rows after 13 to 14 s, where 11 are the aim.
  One later run on six ports had 59% of the *other* ports' bookings refused over the 14 s of such a return, its 3 s of outage included.
  Its backlog goes through TCP's slow start and our own, and the clocks then take it back at half speed.
- A line that suddenly gains well over 500 ms each way, or that gains only on the way *to* a port, is taken for lost until its first late ping or echo.
- Over a round trip of 1 s every booking that reads the port's rows must ask it: [`slow_uplink_stops_plain_bookings`](bugs/slow_uplink_stops_plain_bookings.md).
- At the onset of jitter, repair is over a fifth of the usual traffic for 10 s. Over 30 s it is a ninth, not counting a tenth more pings and packets.
- A connection's patience is measured once, at its handshake. One that is open when its line becomes over a second longer is made again.
- `tidemark fault` queues whole frames for its thin line, so there pings still wait behind a large message.
- Still open: [`overloaded_site_gets_others_refused`](bugs/overloaded_site_gets_others_refused.md) and [`one_full_disk_stops_site`](bugs/one_full_disk_stops_site.md).
- Not run: the start of 100 ports on separate machines, and 20,000 seeds. The simulator has no dialing, so its start of 100 ports says nothing of that.
