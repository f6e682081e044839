# A loop failed on a row that it never reached

**Found by** a comparison with PostgreSQL.

**How it showed.** `FOR r IN SELECT 1 / (k - 30) ... LOOP EXIT` got `22012`.

**Cause.** A loop's rows are all computed first, unless its query calls a function.

**Fix.** The query's data exception is kept, and raised when the loop asks for the batch in which PostgreSQL would meet it.
Fetching in batches was thought to be the only way, and would make each loop keep old rows.

**Cost.** None.

**Test.** `tests/defects/sql/loop_fails_on_row_it_never_reaches.py`.
