# A backfill and a drop destroy the other ports' values

**How it showed.** At A, one transaction added a column, filled it from an old one and dropped the old one. It committed with no notice, and B kept 0 of its 100 values.
Copying a table and dropping the original lost all of B's rows. No fault was needed.

**Cause.** A statement that named no owner meant the rows held at its site, while DDL acts at every site.

**Fix.** [`tidemark.scope`](../scope.md). By default the backfill gets `55T03`. Under a narrower scope the drop does. `tidemark each` is the way to fill every site's rows.

**Test.** `tests/defects/schema/backfill_then_drop_loses_other_ports_values.py`, `values_outside_the_scope_cannot_be_dropped` and `each_writes_every_owners_rows_once`.

**Cost.** A program that relied on the old meaning must set a scope.
