# A WITH query used its sequence for all rows before the first was read

**How it showed.** `WITH w AS (SELECT nextval('s') AS v FROM t) SELECT count(*) FROM w WHERE v = currval('s')` counted one row, where PostgreSQL 15 counts them all (P92).
And a `FOR` loop over a `WITH` query with `currval` did not see what its body drew. No value was drawn twice.

**Cause.** A volatile `WITH` query must run only once, so its rows are stored, and it runs to its end at its first use (`store` in `crates/sql/src/run/with.rs`). PostgreSQL computes and stores each row when it is first wanted.
[The fix for loops](loop_draws_all_values_first.md) does not reach it.

**Fix.** `stored_rows` notes which sequences the query has used, and which its reader uses for each row but the last. If either asks `currval` or `lastval` for what the other draws, the statement gets `0A000`.
The check is made at run time, so it sees into functions, and leaves alone a query of one row and the use of other sequences. [What was left](currval_runs_ahead_of_with_query.md) has a fix of its own.

**Test.** `tests/defects/sql/with_query_draws_all_values_first.py`. `with_query_and_reader_share_sequence.py` has further refusals, and ordinary uses that must go on.

**Cost.** Those statements are refused, where PostgreSQL answers. Each use of a sequence adds a look into a small set. No format changes.
