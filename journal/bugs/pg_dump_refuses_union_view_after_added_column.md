# `pg_dump` refused a UNION view after `ADD COLUMN`

**Found by** an independent test of clients.

**How it showed.** The whole dump got `0A000`, for `SELECT * FROM a UNION ALL SELECT * FROM b` or `TABLE a`.

**Cause.** A view's stars are spelt out by putting marker columns around them, which a UNION does not allow.

**Fix.** For a dump, each `*` and `TABLE` is tried as the older columns of each table that has grown. A try is kept only if every name binds as before.

**Cost.** None. A `*` over a join or a view inside a UNION is still refused.

**Test.** `tests/defects/tools/pg_dump_refuses_union_view_after_added_column.py`, which fails without the fix.
