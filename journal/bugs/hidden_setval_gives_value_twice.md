# A rolled-back setval in a function made a sequence give a value twice

**How it showed.** With a sequence at 100, one string had `SAVEPOINT a`, a function that calls `setval('s', 100)`, `ROLLBACK TO a` and `nextval`. That gave 101, and so did the next
`nextval` after the transaction. It came with the fix that keeps [a `setval` backwards](last_sql_differences.md). Before that, a `setval` to 200 was followed by 101, where PostgreSQL gives 201.

**Cause.** The session made a `setval` again at its ROLLBACK TO only if it had been answered, or was in the statement's words. Otherwise it did so at the end, after the
transaction's own draws. Those had been reserved before the run that counted, so the counter seemed not to have moved since the `setval`.

**Fix.** Every ROLLBACK TO that follows unanswered statements sets the counters again, unless those are read-only.

**Test.** `a_setval_in_a_function_holds_from_the_rollback_to_that_is_sent_with_it` in `crates/tidemark/tests/sessions/sequences.rs`.

**Cost.** One more call in such a transaction. It reads nothing if no sequence was set.
