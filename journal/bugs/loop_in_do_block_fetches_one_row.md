# A FOR loop in a DO inside a block fetches one row at a time (open)

**How it shows.** `FOR r IN SELECT book(id) FROM requests LOOP EXIT; END LOOP` in a `DO` calls `book` once. PostgreSQL 15 calls it ten times if the `DO` is in a transaction block, or in a string of several statements (P92).
It shows only if the query's function has effects, or sees those of the loop's body.

**Cause.** PostgreSQL fetches ten rows ahead wherever the code cannot commit. `follow_cursor` in `crates/sql/src/run/cursor.rs` takes every `DO` for one that stands alone.

**What was tried.** Nothing. It was found too late for a fix to be tested. A call would have to tell the engine whether it is in a block, in every run alike.

**Test.** `tests/defects/sql/loop_in_do_block_fetches_one_row.py`, which is expected to fail.
