# One group row, written from four ports

The brief expects version conflicts and abort storms here. There are three ways to change such a row, and
`workloads/hot-row/run` measures each with pgbench, at the four ports of `cluster.toml`'s ASIA group. All 42 nodes ran on
one 32-core machine that was busy with other work (load average 80 to 100). Each figure is one run of 6 to 8 s, counted
from the row itself. SGSIN is the first of the four in the order, and so writes without fences.

Changes a second, and in brackets the number of `40001`s:

| clients at each port | 1 | 8 | 16 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- | --- |
| in one piece | 65 (0) | | 999 (0) | | 4,716 (0) | **7,584 (0)** |
| `FOR UPDATE` | 85 (3) | 221 (2) | | 188 (0) | | 153 (275) |
| compare-and-set | 41 | 44 | | 40 | | 14 |

In one piece, all who wait commit at the next tide, so the rate is the number of clients over the period.

## FOR UPDATE

[Retries](retries.md) has what changed since, with newer figures.

It waits in a first-come queue at its site's leader, then reads again on a newer snapshot. 64 clients at one port got no
`40001` in 927 transactions. Across ports, a queue alone is not enough. With 8 clients at each:

| | changes a second | `40001`s | commits at CNSHA, CNSZX, KRPUS, SGSIN |
| --- | --- | --- | --- |
| no queue (a plain SELECT) | 40 | 2,992 | 1, 0, 0, 261 |
| the queue alone (`lease_max` 0) | 67 | 159 | 0, 7, 0, 479 |
| the queue, with a shelter of 20 ms | 189 | 0 | 292, 309, 319, 306 |

A lower port reads the row, waits for its fence or tide, and by then the first port has written. So the wait is moved in
front of the read: a party gets its place only when it could write, and for 20 ms it keeps those fences, while the clock
does not pass a fence from below. Several parties fit in one such hold. The clock is held only when a sheltered party
would otherwise lose, so an uncontended `FOR UPDATE` holds nothing back, and costs one more entry in the log.

The price is up to 20 ms more in each round, at each port that holds. I expected other writers to feel it. Ten clients
writing another ASIA row from CNSHA averaged 110 ms alone and 32 ms beside the queue, probably because they commit
several times while the tide is held. The effect on bookings has not been measured.

The few `40001`s at low counts are presumably clients that the machine stalled past their shelter. At 256 the queue is
about as long as its limit of 5 s, and those who give up go on without a place.

## Compare-and-set

[Free rows](free-rows.md#a-groups-row) says how this was later made fair.

Versions only rise, so a site that has a higher one knows the answer without the read rule, and notes no read. The same
check runs first at COMMIT, for each compare-and-set that the client saw succeed: the SELECT before it would otherwise
wait for the fence only to fail.

That makes losing cheap, and does not make it fair. In the runs with one client a port, SGSIN made every change: what a
lower port has read is a round old before it may write. And it fails at once only if the winner's update has arrived; if
not, it must wait for its tide to find out. Goodput held to 64 clients a port and fell to about one change a round at
256. I did not find out whether the store or pgbench, on that machine, was the cause.
