# A request id travels with its transaction

**The problem.** An id was state of the connection. Through PgBouncer, [a sale and its retry sold two slots](bugs/pooler_moves_request_id.md), and all four examples were written that way.
A node cannot tell that a pooler is there.

| option | verdict |
| --- | --- |
| Refuse a SET that is alone in its query string | It misses `BEGIN; SET; COMMIT`, a SET behind its write, and a login option. |
| Drop a waiting id when its transaction ends | The write then runs with no id, and nobody hears of it. |
| **Fail any commit that would leave an id waiting** | Chosen. It is one check, in `end_transaction`, whatever the protocol. A rollback undoes the SET anyway. |

That was at first too strict. A catalog query does not take an id, so a client that names every request got `25P01` for `SET ...; SELECT ... FROM pg_roles`.
A defect script showed it for a query string, and the replay test for pipelines and blocks. Such an id now ends with its transaction.

A second path was found only by reading: after "cached plan must not change result type", the session kept the id for the next query with the same text. Behind a pooler that is another client's, so it needs a direct connection too.

**One statement for both.** Drivers that bind parameters cannot send two statements in one string, so they need `SELECT tidemark.request_id($1), book(...)`.

| who reads the argument | verdict |
| --- | --- |
| The function, when it runs | Too late: the id is looked up before the run, and a statement with no rows never calls it. |
| The compiler, which tells the session | A query string is not compiled at the client's node, and a repeat may no longer compile. |
| **The session, from the text** | Chosen. The compiler accepts a call only if the same scan finds its argument, so no call is silently ignored. Other statements pay one search for `_`. |

`SELECT tidemark.request_id($1)` with nothing else would be a read that uses the id up, and leave the next write bare: the same bug in new words. So it is a `SET LOCAL`.

`tidemark.direct_connection` is no part of the fingerprint. Otherwise a request from before the upgrade would get `55T06` after it.

**Measured.** Eight clients behind PgBouncer, with three connections, sent 1,200 requests twice each, in a statement, a string or a block. Exactly 1,200 took effect.
On one node of a shared machine, with pgbench's eight clients, a write took 4.2 to 4.4 ms with its id in the statement. With no id it took 4.1 to 4.5 ms, against 4.2 to 4.5 at `d723344f`.

**What the new form loses.** An id in a parameter is unknown at Parse. If a migration has broken the statement, the repeat gets that error and not its first answer, [if its client waits before it binds](bugs/id_in_parameter_comes_too_late.md).

**Not done: one digest in place of ten fingerprints.** They serve repeats that differ by a pool's test, a driver's look-up or a parameter's type, each of which the manual promises, and which direct connections and blocks still have.
Ids that `d723344f` stored can be recognized only by computing those fingerprints, so the code would stay. `repeat_gets_no_answer` would close only because the promise shrank.
