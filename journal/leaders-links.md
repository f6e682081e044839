# A leader that has lost its links

**The problem.** Only leaders talk across sites, and Raft watches only the links within one. With one leader cut off from the
other ports, and its followers sound, nothing happened. At NLRTM that refused 81% of all bookings, and `/ready` said 200.

| option | why not, or why |
| --- | --- |
| Hand over whenever a neighbour is silent, with a backoff | Needs no new message. But one dead port would start elections at its eleven neighbours, and a cut-off port would elect for ever. It is kept as a planted mistake. |
| Relay through a follower | No election, but a second path for every stream, to be used only when things are already wrong. |
| Followers always probe the other sites | Triples the idle traffic between sites. |
| Followers probe only while the leader has trouble, and it compares their reports with its own | Chosen. It costs nothing while all is well. |

What the comparison had to get right, each with a script in `tests/promises/leaders_links.rs`:

- **All neighbours are probed**, and not only the silent one. Otherwise two members that each lack one site would pass
  leadership back and forth.
- **Any node of the other site answers, and says whether it leads.** Probing only its leader cannot tell our fault from theirs.
  Probing only its nodes misses a cut between the two leaders.
- **If only that link is cut, one site acts first.** With each node cut off from its counterpart, both would otherwise hand over
  at once, to the next pair that is cut.
- **Slowness is the least round trip to any node**, since the connection to the other leader carries the stream. A member that
  has handed over for slowness does not take over for slowness within 10 s.

In the simulator, with the real timers, the leader has changed within 2.5 s of each cut, in either direction, and of an added delay of
150 ms or more. On six real nodes writes were back 1.7 s after the cut (one run, on a busy machine).

While a port is down, each member of its neighbours sends four probes a second to every node of its own neighbours.
We did not measure that at full load.
