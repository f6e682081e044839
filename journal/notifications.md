# LISTEN and NOTIFY

**The problem.** A notification must be atomic with its commit, reach every node in order, and never come before its rows can be read. A listener must be able to tell that it has missed one.

| option | why not |
| --- | --- |
| The committing session tells the other nodes | It can die between the commit and the telling, and two sessions' messages can cross. |
| Carry them in the log's record of the outcome | One trigger in a bulk insert makes megabytes, and no entry may be that large. A node that catches up by a snapshot loses its listeners. An early write is logged before it can be read. |
| Rows under a counter | Every notifying transaction writes one row, so none can run ahead of the leader, and a long one never commits. |
| **Rows under the transaction's random seed, read through their table's change feed** | Chosen. |

The feed already has what is needed: the serial order, large transactions in pieces, snapshots, a bound on its size, and an answer that says when a reader is too far behind.
Reading it obeys the read rule, so the rows of the same commit are readable. The core needed no change.

Each listener has its own cursor, as each backend has in PostgreSQL. So no queue is kept for a slow client. One task on each node follows the feed,
keeps the last 8 MiB of it decoded, and wakes [only the listeners of each channel](bugs/slow_listeners_pass_memory_budget.md). It sleeps while there are none.

The rows themselves are useless once they are in the feed. A fixed set of keys would need no sweeping, but two transactions would then conflict now and then for no reason of their own.

**Not done:** notifications at other sites. The table would need copies, which the planner would have to count as edges.
