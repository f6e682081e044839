# `40001` named a dropped table by its number

**How it showed.** A block that had read a table which was then dropped was told of a concurrent update of `table #16 (A, 1)`.

**Cause.** The row's key is put into words from the newest catalog, which no longer has that table.

**Fix.** It says "a table or index that has been dropped" (`sql/src/naming.rs`).

**Test.** `ddl_writes_only_what_it_names_and_keys_can_be_put_in_words` in `crates/sql/tests/engine/interface.rs`.
