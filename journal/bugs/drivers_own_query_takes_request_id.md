# A driver's own query took the request id

**How it showed.** JDBC and asyncpg read `pg_type` between the SET and the write. The write ran with no id, and its repeat booked
twice.

**Cause.** The id went to whichever query came next.

**Fix.** The compiler marks a query that reads system tables and nothing else (`Description::is_lookup`). It does not take the id,
and in a block it is no part of the fingerprint. ROLLBACK TO no longer drops an id that is waiting.

**Test.** `a_drivers_look_up_of_a_type_has_no_part_in_an_id` and
`an_id_goes_with_a_query_that_fails_early_and_outlasts_a_rollback_to_a_savepoint` in
`crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** A query on the catalogs cannot have an id of its own: the id waits for the next query. A hidden query that reads no
system table, such as a pool's `SELECT 1`, still takes it.
