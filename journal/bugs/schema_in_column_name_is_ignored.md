# The schema in `schema.table.column` was ignored

**How it showed.** `DELETE FROM live.orders WHERE EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id)`
deleted every row.

**Cause.** Lowering cut off the first of three parts, so both sides meant the inner table.

**Fix.** A column's qualifier keeps its schema, and a relation in FROM knows its own unless it has an alias. Two tables of one
name may now be joined, and a bare qualifier that fits both gets `42P09`. `schema.table.*`, `label.record.field` and
`schema.table.column%TYPE` go the same way.

**Test.** `tests/sql/names.slt`, which also runs on PostgreSQL.

**Cost.** None known.
