# A pipeline with a FETCH in it can get 40001

**Still open** for unusual kinds of FETCH. The refusal has no effect, but P19 promises that such a client needs no retry.

**How it shows.** A transaction is sent in one pipeline, with DECLARE and FETCH. Another changes the row that it fetched, and it gets `40001`.

**Cause.** The session runs the calls before the FETCH, and from then on the transaction is an interactive one.

**What is fixed.** That was so for every FETCH in a pipeline, which had to be described. Now the columns come from the prepared DECLARE, whose call fails
if it gives others, and a motion that cannot fail leaves a gap, [as in a query string](one_piece_with_cursor_gets_40001.md).
The test is `a_pipeline_with_a_cursor_is_one_piece` in `crates/tidemark/tests/sessions/messages.rs`.

**What is left.** A motion that could fail, which is one that is absolute or not forwards on a NO SCROLL cursor, and a FETCH that is executed with a row limit.
The first must fail before the commit, and a gap is filled after it. Neither was tried.

**Test.** `tests/defects/sessions/early_fetch_gets_40001.py`, which is expected to fail.
