# TLS between nodes, and who a peer is

**The problem.** Nodes proved a shared secret, so any node could claim to be any other, and anyone on the path could read
and alter the traffic. All figures are from one 32-core machine that other work kept at a load of 60 to 200.

**rustls by hand on the core thread.** Handshakes run on the small async runtime, and the session then moves to the core
thread with its socket, so a message still costs one wake-up. rustls would read 4 KiB at a time, so we read 64 KiB and feed
it. Frames may arrive with the end of the handshake, so a new connection is read once without waiting for the poller.

**A node's name is in its certificate** as a digest under `.invalid`, since a site's name may be longer than a DNS label
and differ only in case. Hosts are there too, but only for clients: several nodes may share one. The secret's handshake
stays, inside TLS, because it also compares versions and placements.

**Streams are not signed.** Any site could send a packet in any writer's name; now only the writer and its planned relays
can. A relay can still forge what it relays. It cuts each packet down for the sites below, so a writer would have to sign
for each holder. Not tried.

**What it costs.** Two sites of three nodes, 18,000 terminals, 5,000 transactions a second, one 10 s run each: 257 µs of
CPU a transaction without TLS and 333 µs with it. Another run without it gave 287 µs, so take the difference as 15 to 30%.
The load changed too much between runs to compare their latencies. A connection takes 14.5 KiB, against 6.8.

**The first rolling restart with TLS collapsed.** Each stop makes 1,000 of 6,000 terminals reconnect:

| | goodput of 5,000 | booking p99 | SIGTERM to exit | requests that met a closed connection |
| --- | --- | --- | --- | --- |
| no TLS | 5,001 | 31 ms | 68 to 185 ms | 28 |
| TLS, rcgen's default keys (P-384) | 2,748 | never | up to 3 s | 2,348 |
| TLS, P-256 | 5,037 | 1,183 ms | 61 to 147 ms | 44 |

The first guess was terminals spinning on a node that was still catching up. `perf` instead showed over 70% of the load
generator in ring's P-384 arithmetic. The second that remains is as long at the site that was not restarted, so it is
mostly the generator's one thread doing handshakes. No acknowledged booking was lost in any run. The last column is a race
that the PostgreSQL protocol leaves open; request ids settle it, and `bench` uses none.
