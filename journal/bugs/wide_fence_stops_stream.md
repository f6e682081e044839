# A transaction with long keys in thousands of tables stopped its site's stream

**How it showed.** One transaction put a row with a key of 8,000 bytes into each of 70 tables with 63 indexes. It was refused, and its holder got nothing more from that site. Nor could the site write those tables again.
With a change of the schema in it, the same happened at a lazy holder. It was found by looking for an honest message that [the bound on a frame](one_peer_message_fills_memory.md) refuses. Before that bound, the script passed.

**Cause.** A large update is fenced by a range in each table and index, from its first key to its last. With one key in each, the ranges are twice the size of the writes: here 67 MiB.
They travel in one notice of the stream, as do those of the rows of a change of the schema. The holder closed the connection each time that it came.

**Fix.** If a run's ranges would have more than 1 MiB, each is widened to all of that owner's rows in its table or index, which takes 16 bytes.

**Test.** `tests/defects/security/wide_fence_stops_stream.py`.

**Cost.** While such a transaction commits, its holders wait to read any of that owner's rows in those tables. It takes at least 64 tables or indexes with the longest keys. No format has changed.
An earlier release still sends the long notice, so such a transaction must not be run there while its holders have been upgraded.
