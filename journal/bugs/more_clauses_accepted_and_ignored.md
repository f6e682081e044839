# More clauses were ignored, and more answers were constants

**How it showed.** `REVOKE ... ON TABLE` of a sequence did nothing. `ALTER PROCEDURE` changed a function. Two changes of one
column's type rounded its values. `pg_index_column_has_property` called every column ascending, and `has_schema_privilege` and its
kin were true of objects that do not exist. `client_min_messages` took any word, and `extra_float_digits = 0.2` was ignored.
`pg_get_serial_sequence` of a view got `0A000`, `tableoid` got `42703`, and an ALTER that is valid only as a whole got `23514` or
`42703`.

**Cause.** Each is a mistake of its own. They were found by sending each clause, setting and function to PostgreSQL 15 too.

**Fix.** Each gives PostgreSQL's answer, or `0A000`. Some statements that PostgreSQL rejects are still accepted, where that
changes no row and no right: a bad value for a planner's setting or for `fillfactor`, or VACUUM inside a block.

**Test.** The ends of `catalog_of_relations.slt`, `stored_texts.slt` and `tidemark/stored_texts.slt` in `tests/sql`, and
`settings.rs` and `privileges.rs` in `crates/tidemark/tests/sessions`.

**Cost.** Those refusals.
