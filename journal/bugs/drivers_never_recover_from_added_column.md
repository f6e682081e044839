# JDBC and asyncpg never recovered from ADD COLUMN

**How it showed.** A cached `RETURNING *` got `0A000` at every try.

**Cause.** Both prepare a statement again only if the error names the routine `RevalidateCachedQuery`.

**Fix.** The error has that field. The drivers then send the statement again unasked, so the request id of the failed transaction
is kept for the next query, if that has the same text.

**Test.** `a_driver_that_prepares_a_statement_again_sends_it_under_the_same_id` in
`crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** None known.
