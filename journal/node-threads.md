# A node's threads and its connections

**The problem.** 42 nodes share one machine, with 300 µs of CPU for each transaction. On this virtual machine a thread
that wakes, does next to nothing and sleeps again costs 20 to 80 µs (`/proc/*/schedstat`), so the design is mostly about
how many wake-ups a log entry and a message take. Other work was running during every measurement below; the load
average, on 32 cores, is given with each.

## The core thread owns the sockets, and sleeps in `epoll_pwait2`

A message then costs its receiver one wake-up, and all that a turn sends to one peer is one `send`. Handshakes, DNS and
admin requests are on a small runtime of their own, so nothing unauthenticated reaches the core thread.

Log entries are 1 ms apart and injected delays must be exact, so the timer matters. How late a sleep of 0.2 to 1 ms ends,
over 2,000 sleeps (load 3):

| | p50 | p99 |
| --- | --- | --- |
| `tokio::time::sleep` | 1,172 µs | 1,863 µs |
| `epoll_pwait2` | 79 µs | 168 µs |

The price is that a node needs Linux 5.11. A timerfd would lift that, for one more system call each turn; not tried.

Two networks over a 100 ms link, echoing 4 kB every 200 µs or so, measured 20,000 round trips: least 100.25 ms, p50 100.45,
p99 100.66, most 101.48 (load 3). That includes rounding each release up to a 200 µs grid, so that peers share wake-ups.

## Guesses that the measurements did not bear out

- *The standard channel wastes CPU by spinning before it sleeps.* With one item a millisecond, three runs each: 55, 73 and
  70 µs an item, against 74, 77 and 62 with a mutex and a condition variable. No difference. The small queue stayed because
  several threads can take from it.
- *One connection for both directions is cheaper than two, since acknowledgements ride on replies.* 120, 101 and 88 µs an
  exchange, against 99, 94 and 113 with two. No difference. One stayed, for half the sockets and handshakes.
- *A submission need not wake a core that will wake by itself soon.* At 25,000 transactions a second on `acyclic.toml`,
  waits of 0, 0.5 and 2 ms cost 278, 256 and 200 µs a transaction, in one short run each; 2 ms with entries 4 ms apart cost
  228. The load was 80 to 90, so these do not rank the choices. It is 0.5 ms until someone measures it on a quiet machine.

In those runs the core threads took about a third of the CPU, the client threads 30%, applying 27% and the log 9%.

## An idle cluster is not yet cheap

The target is under one core. With marks 10 ms apart, 42 idle nodes took 2.2 to 4.2 cores (load 23 to 42), about 70% of it in
the kernel: every mark is a log entry, synced and applied at three nodes, and a leader sent about nine messages for each.
With marks 50 ms apart they took 1.2 cores, against 3.6 just before. So the cure is for the core to send fewer marks when
nobody needs them, and not in the driver.

## Dead connections are left to the kernel

`TCP_USER_TIMEOUT`, at a second and four round trips, needs no pings and so no wake-ups. With the link taken down under a
site of three, all six ends gave up after 1.24 to 1.40 s, and the site had a leader 0.33 s after the link came back. A peer
whose kernel answers but whose process does not is the protocol's business: a new connection would not help.

From the signal to a new leader, three times each, on 42 idle nodes: SIGKILL 17 to 26 ms (the closed connection is the
hint), SIGTERM 35 to 40 ms, SIGSTOP 453 to 572 ms.

## What a really full disk showed

Three nodes, each on a small tmpfs that was filled to the last byte under load: a follower, the leader, and then all three,
with a restart while full. No acknowledged row of 38,714 was lost and no refused one appeared. But:

- A leader with a full disk kept leading, so one disk refused the whole site's writes. Members now say whether they have
  room; such a leader hands over, and a leader refuses writes only when it, or too many others, have none.
- It still said that it was ready, so a balancer kept sending it writes to refuse. `/ready` now says "disk full". Filled again under three
  writers, the leader handed over, the other two nodes refused one write each, and none of 2,961 acknowledged rows was lost.
- A follower with a full disk asked for a snapshot four times a second, and each try made the leader flush. It now waits
  for room, and failed tries back off.
- A node that waited for room at its start left callers hanging in its listen queue. Ports are now bound first and
  listened on last.
- Writes under way at the full node got no answer for 10 s, until it had room to apply them. Those known to have
  committed are now answered without waiting for the store, and the rest get `40003` at their deadline.

## The wall clock must be read more than once

`tidemark verify` found 88 understated lags, by a few milliseconds each, after nodes restarted. The first guess was a node
held up between reading its two clocks. In fact this machine's wall clock gains 5 ms a second on its monotonic one. Nodes read
it only at their start, so one that restarted after 23 s came back 115 ms ahead. The others jumped to what they heard from
it, each late by its own distance, and stayed that far apart. Now every turn of the core thread passes the wall clock in, and
the network's time follows it forward, unless it is more than 10 s ahead.

## A bound on handshakes must not become a queue

Found by reading, not by an attack. The node port took 128 handshakes at a time and the admin port 64 requests, and each
made the next caller wait. A connection that says nothing holds its place for 5 or 10 s, and a peer gives up after about 1 s.
So a stranger with some 30 connections a second could have kept a restarted node away from its site. Shorter timeouts would
only raise that number, and distant peers need them long. Now a newcomer always gets a place, and the address that holds the
most gives up its oldest (`limiter.rs`). A crowd from many addresses, or from a peer's own, can still displace a slow handshake.
