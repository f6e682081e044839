# The backstop behind the counting of memory

Counting by hand has missed something in every review, so we asked whether a statement could be stopped by what its thread has really allocated, or by how deep
its stack really is. At first the answer was no. Then [statements were found](bugs/uncounted_memory_has_no_backstop.md) that take gigabytes, and it was built.

**What the first attack found.** About 100 statements and conversations were sent to a node with a budget of 256 MiB: expressions that the compiler copies, chains of named queries and
views, windows, aggregates, deep JSON and regular expressions, wide COPY rows, and protocol messages that keep things alive. None crashed it or overflowed a stack.

| found | growth | would a thread's counter have stopped it? |
| --- | --- | --- |
| [Columns and cursors that a connection keeps](bugs/kept_columns_and_cursors_go_uncounted.md) | without bound | No. Each statement was small, and had ended. |
| [Notices on an error](bugs/notices_make_an_error_large.md) | with the connections | No. They were counted while the statement ran. |
| [Aggregates with DISTINCT](bugs/distinct_aggregates_exceed_memory.md) | 2.4 times the limit | Only with a tight margin. |
| 20,000 calls of a function whose argument has a default of 100 KB | 619 MiB, then `54001` | The same. But its cause, [literals that grow](bugs/literals_grow_uncounted.md), later proved to have no bound, and a counter would have stopped that. |

So a thread's counter cannot replace the counting. It does not see what a connection keeps, which moves between threads. It is a second line, for growth within one run.

**Where the figure comes from.**

| option | why not |
| --- | --- |
| Our own wrapper round the allocator | It needs `unsafe` code, which the workspace forbids. |
| jemalloc's counters for a thread | In `tikv-jemalloc-ctl` 0.8 reading them is `unsafe` too. They also count RocksDB's cache, which a long scan fills and other threads empty. |
| The process's resident size | It cannot tell which statement is to blame. |

We took the crate `alloc-metrics`, of about a hundred lines. It wraps jemalloc, and adds each of Rust's allocations to a thread-local number. It is little known, so its version is pinned. `base/src/allocated.rs` adds the
segments of stack that `sql/src/stack.rs` has taken, and leaves out what a read puts into the store's own cache of rows.

**What is done with it.** Whenever a run reserves memory, which is at least once for each millisecond of work or megabyte read, it works out what is *unexplained*: what its thread has gained since it began, less its reads and writes, the most that
the executor has ever said that it holds, and 64 MiB. If that is more than the executor says now, it takes that figure's place. It is then reserved from the pool, and held against the statement's limit, as if it had been counted.
So nothing changes for a statement that really takes less than twice what is counted and 64 MiB.

We tried 18 honest statements near the limits on a budget of 256 MiB: large inserts, updates, cascades, an index, joins, groups, windows and long query strings. The backstop stopped none. The nearest had 142 MiB
unexplained, of the 256 that a read may have. That was a grouping, just before its own limit stopped it.

**Determinism.** The figure can only stop a run, as a deadline can, and a run that is stopped has no effect. Followers and holders apply writes, and run no statements. The simulator leaves it off (`Tuning::measures_memory`).

**What it does not see.**

- One step between two checks, such as one call of a built-in or one parse. Those are still paid for beforehand.
- What the parser's C code allocates, and what is held outside a run.
- Less than 64 MiB in each of the runs that are under way, of which there are only so many.
- A tree that is too deep to clone or drop, since that passes no check. Only a bound on its depth helps, and [there is one](bugs/one_query_overflows_stack.md).
