# A query string with a FETCH got `40001`

**How it showed.** Four clients that each sent DECLARE, FETCH, UPDATE and COMMIT in one string conflicted.

**Cause.** FETCH ran the calls before it on a snapshot, although its client was not waiting.

**Fix.** In a query string, a FETCH or MOVE that cannot fail leaves a gap, like any statement. That is any motion of a SCROLL
cursor, and a relative one forwards of any other. The others still ran
early and [could still lead to `40001`](early_fetch_gets_40001.md).

**Test.** `a_query_string_with_a_cursor_is_one_piece` in `crates/tidemark/tests/sessions/messages.rs`.

**Cost.** None known.
