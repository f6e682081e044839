# A row that was written before a rewrite went to a slot with a dropped column

**Found by.** An independent test of the last fixes.

**How it showed.** With a rename too, two columns had one name. A PostgreSQL subscriber stopped.

**Cause.** [Our fix](rewrite_sends_changes_under_old_names.md) took over only the names of the columns that stayed.

**Fix.** A column that the transaction has dropped is left out, unless it was of the key.

**Cost.** None.

**Test.** `tests/defects/consumers/write_before_rewrite_goes_under_old_columns.py`.
