# An open block that wrote 100,000 rows in many small statements could be refused

**How it showed.** With eight indexes, 1,000 INSERTs of 100 rows each, whose client waits for each answer, were refused before the
last. The block had no effect.

**Cause.** An open block kept about 275 bytes for each row and index entry, within its role's memory for clients: 160 MiB on the
default budget, which is about 600,000. [Dropping the writes](promised_rows_refused_in_open_block.md) between statements helps
only a few large statements, since each then replays all before it.

**Fix.** Whenever a snapshot's index entries come to 8 MiB, it packs them into one sorted buffer (`crates/core/src/run/shelf.rs`), where each takes
its own bytes and about 15 more. So does their part of the undo log, under a savepoint. Reads look in those buffers too, and an entry that is written again
moves back to the tree. A snapshot never commits, so the leader's runs are as they were. 100,000 rows with twelve indexes, under a savepoint, now commit too.

**Test.** `tests/defects/sessions/many_statements_outgrow_open_block.py`, and `shelving_changes_nothing_that_can_be_read_or_undone` in
`crates/core/src/run/footprint.rs`, which compares random writes and rollbacks with and without packing.

**Cost.** In such a block, each use of an index entry takes a search in each buffer. A block's bytes must still fit its role's memory.
