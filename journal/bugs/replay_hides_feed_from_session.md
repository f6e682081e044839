# A replayed statement hid a feed from its session

**How it showed.** In an attack on [the fix that lists each feed once](feeds_in_answers_take_uncounted_memory.md). The build before that had neither fault.

- A block read a feed from its start, the table was replaced, and the block's last write read the new feed. After the commit, the connection got a needless `55T04`.
- A block's statement read a feed only when it was replayed, and gave the same answer. The block's last write read that feed too. When the table was later replaced, the connection went on from its `seq` with no error, and missed changes.

**Cause.** The replayed statement listed the feed, so no later one of the run did. But a replay's answers are dropped, and their lists with them.

**Fix.** What a replayed statement lists does not count as listed (`Draws::note_feed`).

**Test.** The cases "started again in a replayed block" and "first read by a replay" of `tests/defects/sql/connection_misses_replaced_table.py`.

**Cost.** Each replayed statement builds its own list, which is dropped at once.

**Since replaced.** [Cursors](../feed-cursors.md) took the place of the session's memory. The script went with it, as it demanded that a refused `seq` be taken at the second try.
`crates/tidemark/tests/sessions/feed.rs` demands the refusal every time, on any connection.
