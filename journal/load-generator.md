# The load generator

**The problem.** The figure that matters is a p99 at 25,000 transactions a second from 30,000 terminals, on the machine
that also runs 42 nodes. A driver can spoil it in three ways: by slowing down when the server does, by adding its own
delays, and by taking the nodes' CPU.

**What it does.** Arrivals are Poisson and ignore the answers. Time runs from the moment that a transaction was due, and
one that is refused or never ends is an endless wait. Terminals live in single-threaded worker processes: a process
here may open 20,000 files, and Poisson streams add up, so workers share nothing. An idle terminal is a socket in a
list, and a timerfd starts each transaction, since tokio's timers round up to a millisecond. The client is our own, on
`postgres-protocol`, because that crate derives the SCRAM key anew for each login. I did not measure a stock driver.

**How many workers.** Against a stub that answers at once, with 30,000 terminals. Development build, 3 s windows, one run
each, on a machine with other work (load average about 24 on 32 cores), so the tails are rough.

| workers | offered | done | start lag p50 / p99, ms | driver CPU, µs a transaction |
| --- | --- | --- | --- | --- |
| 2 | 25,000 | 24,830 | 0.31 / 5.5 | 72 |
| 4 | 25,000 | 25,098 | 0.17 / 1.1 | 105 |
| 10 | 25,000 | 25,049 | 0.10 / 1.2 | 114 |
| 2 | 75,000 | 48,369 | 1,275 / 2,501 | 41 |
| 4 | 75,000 | 73,422 | 0.30 / 145 | 50 |
| 10 | 75,000 | 75,035 | 0.12 / 1.0 | 78 |

Fewer workers cost less, since each wake-up does more, but start later. The default is one for each 8,000 a second;
`--workers` trades one for the other. The report shows start lag and the driver's CPU, so that a run in which the driver
was the limit can be told.

**Wrong guesses.** I expected the driver's CPU to be negligible. It is 2.6 cores at 25,000 a second and 5.9 at 75,000. A
profile puts 63% in the kernel, led by wake-ups and task switches, and no function of ours above 3%, so I left it.

**Checks.** On PostgreSQL 15 behind delayed links, each port's booking p50 was its round trip plus 1 to 2 ms (BRSSZ:
151.7 ms over a 150 ms link). A separate Python implementation of the invariants accepted the database after a load and
a run, and deleting some bookings by hand was noticed.
