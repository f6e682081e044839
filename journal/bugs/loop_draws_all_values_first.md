# A FOR loop used its query's sequence for all rows before its first turn

**How it showed.** `FOR r IN SELECT currval('s') FROM t LOOP PERFORM nextval('s'); END LOOP` was given the same value for every row. With `nextval` in the query, `currval` in the body was always the last row's.
PostgreSQL 15 computes ten rows, runs the body for them, and goes on with fifty at a time (P92). No value was given twice.

**Cause.** A loop fetched in batches only if its query called a user's function or had `FOR UPDATE`, and the second kind read ahead.

**Fix.** `nextval`, `currval` and `lastval` count as a user's function does (`head` in `crates/sql/src/compile/step/block.rs`).

**Test.** `tests/defects/sql/loop_draws_all_values_first.py`, which PostgreSQL 15 passes.

**Cost.** Such a loop now keeps the earlier contents of the rows that its body changes. If those fill a statement's memory, it gets `54000`.
