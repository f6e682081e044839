# Each answer listed the feeds that it had read, in memory that nothing counted

**How it showed.** On a new connection, one query had 4,000 statements that each read the feeds of 512 tables. Its node, which had 256 MiB, took 280 MiB more. An earlier build took 5.

**Cause.** [A session remembers whose feeds it has read](connection_misses_replaced_table.md), but a transaction sees only what it knew at the start. So each statement listed all 512 again with its answer.
Those lists are no part of an answer's footprint, and were also stored with a request id's answers.

**Fix.** A run lists each feed once (`Draws::note_feed`). The answers before a failure reach the session too, so it learns as much as before. The node now takes about 6 MiB more.
That was not so for [a replayed statement](replay_hides_feed_from_session.md), which has since been mended.

Counting the lists was tried first. It bounded the memory only by the limit on answers, and refused a query that used to be answered.

**Test.** `tests/defects/memory/feeds_in_answers_take_uncounted_memory.py`.

**Cost.** A run keeps one entry for each feed that it reads and that its session did not know.

**Since replaced.** With [cursors](../feed-cursors.md), no answer lists feeds.
