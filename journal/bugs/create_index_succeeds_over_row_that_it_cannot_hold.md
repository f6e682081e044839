# Nobody was told that an index had failed at another port

**Found by.** An independent test of indexes.

**How it showed.** `CREATE INDEX` succeeded although another port had a row that was too long for it. That port went without the index, and `status` was well.

**Cause.** A plain index is built in the background, and only that port's `tidemark.indexes` showed a part that had failed.

**Fix.** Each node reports its site's failed parts, and `status` names them among its troubles until the row is changed or the index dropped.

**Left.** The statement itself still succeeds where PostgreSQL gives `54000`. No answer is wrong, since that port scans. To fail it, every index with a
text column would have to wait for all sites to build it, and the owner's column is text. The manual promises that it returns at once.

**Tried and undone** (5b849427). Each owner first tried its first 16,384 rows in a validation, and the statement failed with `54000`. With two sites 40 ms apart
it took 0.55 to 0.87 s in place of 0.2, and ten in one transaction 6.9 s in place of 0.2. Worse, an ordinary migration
[never committed](migration_that_seeds_new_table_never_commits.md).

**Cost.** None.

**Test.** `tests/defects/sql/create_index_succeeds_over_row_that_it_cannot_hold.py`.
