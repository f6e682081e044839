# Nobody was told that an index had failed at another port

**Found by.** An independent test of indexes.

**How it showed.** `CREATE INDEX` succeeded although another port had a row that was too long for it. That port went without the index, and `status` was well.

**Cause.** A plain index is built in the background, and only that port's `tidemark.indexes` showed a part that had failed.

**Fix.** If an entry has a value of unbounded size, each owner first tries its first 16,384 rows, in a validation that stores nothing, and the statement fails with `54000` (`fit_first_rows` in `sql/src/ddl/index.rs`). Where one site writes all the rows, the statement tries those itself.
Each node also reports its site's failed parts, and `status` names them among its troubles until the row is changed or the index dropped.

**Left.** For a later row the statement still succeeds where PostgreSQL gives `54000`. No answer is wrong, since that port scans. To fail it, it would have to wait for minutes on a large table, and the manual promises that it does not.

**Cost.** On a table of several sites such a statement takes one more change of the schema and a round of verdicts. With two sites 40 ms apart it took 0.55 to 0.87 s in place of 0.2, and ten in one transaction 6.9 s in place of 0.2. CONCURRENTLY does without.

**Test.** `tests/defects/sql/create_index_succeeds_over_row_that_it_cannot_hold.py`, and `an_index_is_refused_for_a_first_row_of_any_owner_that_is_too_long` in `crates/sql/tests/engine/stepwise.rs`.
