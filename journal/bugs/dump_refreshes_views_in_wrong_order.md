# `pg_dump` refreshed a materialized view before one that it reads

**Found by** an independent test of moving out.

**How it showed.** The dump could not be restored if the outer view had the earlier name.

**Cause.** `pg_dump` looks for a materialized view's dependencies only if the view itself has a row in `pg_depend`. In PostgreSQL each has one, for its schema.

**Fix.** It has that row here too.

**Siblings.** A function that returns a materialized view's rows now depends on the view.

**Cost.** None.

**Test.** `tests/defects/recovery/dump_refreshes_views_in_wrong_order.py`.
