# A large INSERT lost children to its own cascade

**Found by** an independent test of the clients.

**How it showed.** A statement that deleted a parent in a WITH and inserted 500 children answered `INSERT 0 500`, and kept 400. With 100 it got
`23503`, as in PostgreSQL.

**Cause.** From 256 notes on, a child whose parent is there [takes no note](many_foreign_keys_refuse_promised_rows.md). That stopped once a parent had
been written, but a WITH that nobody reads runs last. Its action then mended the children whose checks should have failed first. An upsert on a table
that refers to itself can do the same.

**Fix.** No child is checked early under a key whose parent any part of the statement may delete or rekey.

**Cost.** Such a statement keeps a note for each child of that key, which counts towards its 256 MiB.

**Test.** `tests/defects/sql/large_insert_loses_children_to_its_own_cascade.py`.
