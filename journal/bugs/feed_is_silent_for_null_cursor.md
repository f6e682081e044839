# A feed is silent for a NULL cursor

**How it showed.** `tidemark.changes` gave no rows and no error if any argument was NULL. A consumer that has just added a column for its cursor, as the upgrade asks, would hear for ever that nothing had changed.

**Cause.** The function was strict, like the others in FROM, so the check of its place was never reached.

**Fix.** A NULL in any argument gets `22023`. To take NULL for the start would replay the feed for a consumer that had lost its place.

**Test.** `tests/defects/core/feed_is_silent_for_null_cursor.py`.
