# ALTER INDEX on a missing index had the code of DROP INDEX

**How it showed.** `ALTER INDEX` and `COMMENT ON INDEX` got `42704` for an index that does not exist, where PostgreSQL 15 gives `42P01` (P92).

**Cause.** All three statements share one look-up, which had the code that PostgreSQL uses only for DROP.

**Fix.** The look-up gives `42P01`, and DROP changes that (`drop_relations` in `crates/sql/src/ddl/mod.rs`).

**Test.** `tests/defects/sql/missing_index_has_wrong_code.py`, which PostgreSQL 15 passes.

**Cost.** None.
