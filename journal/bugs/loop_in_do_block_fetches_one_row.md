# A FOR loop in a DO inside a block fetched one row at a time

**How it showed.** `FOR r IN SELECT book(id) FROM requests LOOP EXIT; END LOOP` in a `DO` called `book` once. PostgreSQL 15 calls it ten times if the `DO` is in a transaction block, or in a string of several statements (P92).
It showed only if the query's function has effects, or sees those of the loop's body.

**Cause.** PostgreSQL fetches ten rows ahead wherever the code cannot commit. `follow_cursor` in `crates/sql/src/run/cursor.rs` took every `DO` for one that stands alone.

**Fix.** The call of a `DO` says whether it came in a block, so every run of it fetches alike.

**Test.** `tests/defects/sql/loop_in_do_block_fetches_one_row.py`, which PostgreSQL 15 passes.

**Cost.** A call has a new optional field, which is no part of a request id's digest.
