# A rollback took `setval` back, and values were given twice

**How it showed.** After `setval('s', 100)` and ROLLBACK, the next value was 1. In a block that had called `setval`, `nextval`
gave 11 both before and after a ROLLBACK TO. These are cases of `admitted_sql_differences` and `small_ddl_differences`.

**Cause.** Such a transaction writes the counter as one of its rows, and draws from that.

**Fix.** Answers tell the session where the transaction has left each such counter. After a ROLLBACK TO the session adds a call
that moves the counters to there again, and after a rollback, an error or a lost client it commits one by itself. That call
moves a counter back only [if nobody can have drawn meanwhile](last_sql_differences.md). A transaction that is refused as a whole has no effect, as before. For a `setval` inside a function, see
[hidden_setval_gives_value_twice](hidden_setval_gives_value_twice.md).

The first version of this fix also kept what was drawn after a RESTART that was rolled back, and let an earlier `setval` outweigh
a RESTART that stood. Counters are now noted together with the RESTART that they follow. It also waited for the commit after
its client had left, which at times cancelled it.

**Test.** `no_rollback_takes_a_sequence_back` in `crates/tidemark/tests/sessions/sequences.rs`, and the end of
`tests/sql/sessions/sequences.slt`, which also runs on PostgreSQL.

**Cost.** Such a rollback takes one commit, or a change of the schema for a value outside the site's first block. If that fails
the client gets a WARNING. A new kind of call, and a new field in an answer.
