# Streaming a long cursor

**The problem.** A cursor over 2 million rows took 1,544 ms to give its first 100, against 0.17 ms on PostgreSQL 15, and an answer had to fit in [the node's spill files](spilling.md).

Three things stood in the way:

1. A read runs again whenever it meets a copy that is behind, moves to another thread, or gives its memory back. None of that can happen once a row has been sent.
2. The engine pushes rows through nested calls, so a query has no state that could be put aside.
3. A block that writes is replayed at the leader, and must give the answers that its client saw. An answer that is half fetched has no digest.

## The options

| option | why not |
| --- | --- |
| Rewrite the engine as iterators | It touches the path of every booking, for the sake of reports. |
| Run again with a limit that grows each time | No thread waits. But the work doubles, each step is a longer stall, and the last must fit on the disk. |
| Let the first run go on into a file, and read behind it | A cursor that is closed early has burnt a core in vain, and the disk is still the limit. |
| Keep the first run waiting | It began on the session's thread and borrows the block's snapshot, which the block's next statement needs. |
| **Stop the first run, and give the rest by a second at the same position** | Chosen. |

The first run is an ordinary one, which may move and be repeated like any other. It stops only if every fragment that its plan can read is complete at its position, so nothing can send the second back.
The second passes the first rows again, and compares their hash with what was sent. That costs the first fetch twice, and turns any failure of determinism into a `40001` in place of a wrong row.
A query that sorts has done its work before its first row, so it is not stopped: the test is that the first row cost under 5 ms, or under half of the work so far.

The second run has a thread for its stack, but computes only while one of the four background threads for reads waits for it. So it queues with other reads between blocks, a client that does not read takes no CPU, and cancelling needs nothing new.
It gives back its reservation while it waits: the pool lets its oldest holder keep all it has, and a waiting run would soon be the oldest. In return it may hold only 4 MiB, and only 32 may wait.

Whatever the stream cannot do (a move backward, a wait for memory, no free thread) falls back on one thing, the whole answer at that position.

## Keeping a block serializable

The call carries how many rows were computed, and a hash of them and of any error that ended them. A replay stops there. Three cases that I saw only on a second look:

- A snapshot moves back without a replay if nothing that it has read is newer. It knows nothing of the second run's reads, so each fetch marks it as having read at its very position.
- A snapshot may move forward, as for `FOR UPDATE`, and a read-only block is never replayed at its end. Rows from the old position would then stand beside answers from the new. So the stream starts again at the new position.
- A query that names no owner reads those that the site holds. A second run on a newer view would end early, in silence, once a copy has been dropped. So it must find the plan's copies unchanged.

## What is left out

This was first built in [the shelved work](shelved-work.md), where it also streamed plain queries and `COPY TO` past 16 MiB. That needs a second way to finish a statement, beside the one that every booking takes,
and a whole export was no quicker for it (3.1 s against 3.2). So only cursors and portals in a block were streamed at first, and [`COPY TO` followed](work-that-grows-with-the-data.md#reading). Their first fetch always comes from the first run, so the session answers it as ever.

Sessions with counters or temporary tables, and forwarded blocks, compute whole answers, since a second run would lack their state. So does a query after its transaction's own writes.
The simulator's host has no threads and its clients declare no cursors, so streams are tested only on real nodes (`tests/sessions/streams.rs`).
