# A consumer that kept its connection was not told that another table had taken the name

**How it showed.** A consumer read a table's feed up to `seq` 10. The table was dropped and made again. On the same connection the consumer asked for what follows 10, and got the new table's 11 to 15, with no error (P30).

**Cause.** A name and a number do not say which table is meant. [In general nothing can tell](replaced_table_leaves_gap_in_feed.md), but here the connection had read the other table.

**Fix.** A session remembers which table had the name when it last read each name and owner (`FeedsRead`). If that is now another, an `after_seq` other than 0 gets `55T04` (`require_same_table` in `sql/src/run/views.rs`).

- The memory goes into the program when a transaction begins, so a write is refused before it takes effect, and a replay at COMMIT answers as the first run did. What a run has read comes back with its answers, outside their digests.
- The refusal itself makes the session remember the new table. So one transaction is refused, and no consumer is refused for good.
- A transaction that has read the new feed from 0 may go on in it.

**Test.** `tests/defects/sql/connection_misses_replaced_table.py`. Once, twelve consumers at two sites also followed a table that was replaced 136 times, in reads, writes, functions and blocks.
None had a gap, and none was refused at 0 or more often than the table was replaced.

**Cost.** A consumer that has already started again on another connection of a pool gets a needless `55T04`, once from each connection that had read the earlier table.
A session remembers up to 512 feeds, until `DISCARD ALL`, and sends them with each transaction that goes to the leader. A program and an answer each have one more optional field.

**Since replaced.** [Cursors](../feed-cursors.md) took the place of the session's memory. The script went with it, as it demanded that a refused `seq` be taken at the second try.
`crates/tidemark/tests/sessions/feed.rs` demands the refusal every time, on any connection.
