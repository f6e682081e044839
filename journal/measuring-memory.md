# Why memory is still counted by hand

Counting by hand has missed something in every review, so we asked whether a statement could be stopped by what its thread has really allocated, or by how deep
its stack really is. Neither was built.

**What an attack found.** About 100 statements and conversations were sent to a node with a budget of 256 MiB: expressions that the compiler copies, chains of named queries and
views, windows, aggregates, deep JSON and regular expressions, wide COPY rows, and protocol messages that keep things alive. None crashed it or overflowed a stack.

| found | growth | would a thread's counter have stopped it? |
| --- | --- | --- |
| [Columns and cursors that a connection keeps](bugs/kept_columns_and_cursors_go_uncounted.md) | without bound | No. Each statement was small, and had ended. |
| [Notices on an error](bugs/notices_make_an_error_large.md) | with the connections | No. They were counted while the statement ran. |
| [Aggregates with DISTINCT](bugs/distinct_aggregates_exceed_memory.md) | 2.4 times the limit | Only with a tight margin. |
| 20,000 calls of a function whose argument has a default of 100 KB | 619 MiB, then `54001` | The same. But its cause, [literals that grow](bugs/literals_grow_uncounted.md), later proved to have no bound, and a counter would have stopped that. |

**Memory.** A thread's counter sees one run. It does not see what a connection keeps, which moves between threads and is freed on others, and that was the only growth without
a bound. Within a run it would also be charged for the caches that the run happens to fill. So it needs a wide margin, or it refuses honest statements near the promised
limits, now and then, and never in the simulator. With a wide margin it would have caught none of the four. It also needs either `unsafe` code, which the workspace forbids, or jemalloc's statistics, which
count RocksDB's cache too. It would still be of use against another mistake like [the planner's](bugs/planner_copies_exhaust_memory.md), if that passed a check while it grew.

**Stack.** The passes that compile and run already measure the real stack, and add a segment when it is short (`sql/src/stack.rs`). What overflowed before was a tree that
the planner had made too deep. Cloning or dropping one passes no check, so only a bound on its depth helps, and [there now is one](bugs/one_query_overflows_stack.md).
