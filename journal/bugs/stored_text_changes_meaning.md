# Unrelated DDL changed what a view or a default gives

**How it showed.** After a DROP COLUMN, a rename, a new overload or a new table, a view gave other rows with no error.

**Cause.** Stored texts are compiled at each use, and nothing compared what their words meant.

**Fix.** The compiler can write down what each name and literal of a stored text resolves to (`compile/stored.rs`), and DDL
compares that before and after a change (`ddl/texts.rs`). That covers every rename and drop, ADD COLUMN, ALTER TYPE, CREATE
FUNCTION and CREATE OR REPLACE VIEW. What depends on a dropped object is found from the same record. New tables cannot hide a name
any more: see [stored_names_are_looked_up_anew](stored_names_are_looked_up_anew.md).

**Test.** `tests/sql/stored_texts.slt`, `tests/sql/tidemark/stored_texts.slt`, and the random test against PostgreSQL in
`crates/sql/tests/engine/random_schemas.rs`.

**Cost.** A new function that would take over a call in a view is refused with `0A000`.
