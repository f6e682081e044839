# Seeing and stopping what runs

**Problem.** One client looped a report that wrote its result. Its port's booking p99 went from 48 to 301 ms, `status` said that all
was well, and only `DROP ROLE` could stop it.

## Getting the list into SQL

A statement may run many times, and COMMIT replays a block at the leader, which must answer the same.

| option | verdict |
| --- | --- |
| The session recognises a few queries and answers them | No joins, views or functions, and tools send all three. |
| A run reads its node's connections | A replay differs, so a block that looks and then writes always gets `40001`. Each run signals again. |
| A run says what it lacks, and its session supplies it | **Chosen.** Sequences and advisory locks work so already. |

Locks are supplied one a run. For `pg_terminate_backend(pid) FROM pg_stat_activity` that would be quadratic. Guessing a result
instead could send a signal that the true one would not. So the list decides the result: true if the connection is in it. One run
then collects all its signals, and a node that cannot be given them fails the statement.

## Reaching the other nodes

| option | verdict |
| --- | --- |
| Their admin ports | A node has only the token's digest, on purpose. |
| Messages of the core | Megabytes of text on Raft's thread and sockets, and no answer when that thread is the trouble. |
| A call of its own on the peer port, as for a snapshot | **Chosen.** It costs a handshake, so askers share rounds, at most 100 a second. |

`top` uses SQL. A route on the admin port would have let the token that only looks read literals and end connections. The price is
that `top` needs a login, which a site that is full or has no serving node refuses.

Only the leader knows what a write waits for. A process id in each request would cost every booking some bytes. Instead each node
reports its tickets' sequence numbers, the leader reports its blockers by those, and the asker joins them.

A warning alone would not make a missing node plain, since most drivers drop warnings. A row alone is lost to a WHERE. It gets both.

## What it costs

The session shares the text that it has anyway, under a lock that only it and an onlooker take. A query string moves into the last
one's `Arc`. Only an idle session's text of over 2 KiB is cut down by a copy, since nothing counts that memory.

These are single runs of the dev profile, on 32 cores at a load of 35 to 60. The first two are shares of one node's `perf` samples,
under pgbench with 64 clients and a one-row UPDATE, which is cheaper than a booking. They leave out what was inlined, and one more
reading of the clock. No run compared the two builds, since the noise was far above 1%.

| what | measured |
| --- | --- |
| The new functions, with a prepared statement | 0.36%: 58 of 15,985 samples |
| With a query string | 0.31%: 64 of 20,372 |
| Listing three nodes over TLS, with 1 connection; with 2,001 | 5 to 6 ms; 9 to 20 ms |
| Terminating 2,000 in one statement | 106 ms |
| `top --terminate` on a looping report | 0.1 s. The other writes' mean went from 27 and 43 ms back to 4. |

The first runbook said to look for `LongWrite` and `LongWriteAlone`. In four of six looks that report was in `LongWriteQueue`, because
the site rests after each run that had it alone.
