# `pg_dump` failed on schemas that no dump had made

**Seen:** a dropped column gave "invalid column numbering", and a table whose name begins beyond ASCII would have got `0A000` from `typname[0]`. Reading the code then showed that
`CREATE VIEW v (a)` would come out without its column's name.

**Why it was missed:** the round trip began with a dump, and a dump has no gaps and no lists of a view's columns.

**Fix:** `pg_attribute` has rows for the gaps, `name[0] = 'x'` is compiled as `starts_with`, and such a view's query is wrapped in one that names its columns.
`crates/tidemark/tests/tools/moving.rs` has all three.

A second try found two more. A view that groups by a primary key came before that key, so `pg_depend` now links them. And a view with `DISTINCT *` or a NATURAL JOIN over a table that had
since gained a column **gave other rows in PostgreSQL, with no error**. Its text cannot say what it means, so the dump is now refused.
