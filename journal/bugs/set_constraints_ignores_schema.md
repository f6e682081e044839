# SET CONSTRAINTS ignored schemas

**How it showed.** `SET CONSTRAINTS a.k DEFERRED` also deferred the key `k` of schema `b`, and IMMEDIATE checked it too soon.

**Cause.** Lowering dropped the schema, and the search path was not used.

**Fix.** The name is looked up as in PostgreSQL, and modes are kept by schema and name.

**Test.** The end of `tests/sql/foreign_keys.slt`.

**Cost.** None known.
