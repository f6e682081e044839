# A block lost its request id to an error under a savepoint

**How it showed.** The first query after the SET failed at Parse or Bind, the block went on from its savepoint, and it committed
with no id. Its repeat wrote again. And the id of a COPY that its client gave up went to the next, unrelated query.

**Cause.** The fix of `small_session_differences` cleared the id at such an error, as if the transaction always ended there. COPY
cleared it at only one of its errors.

**Fix.** The id moves to the block (`Block::request_id`), which forgets it only when it ends. Every error of a COPY does the same.

**Test.** `a_block_keeps_its_id_if_the_first_query_fails_early_under_a_savepoint` and
`an_id_goes_with_a_copy_that_its_client_gives_up` in `crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** None known.
