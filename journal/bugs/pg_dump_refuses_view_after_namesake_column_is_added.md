# `pg_dump` refused a view once a column had a namesake

**Found by** an independent test of the tools.

**How it showed.** A view named `status` without its table. When the other table of its join gained a `status`, the dump got `0A000`.

**Cause.** The stored text would be ambiguous in PostgreSQL, and only schemas were written into it.

**Fix.** For a dump, each such name gets whichever qualifier leaves the view's meaning as it is.

**Cost.** Such a view is compiled once for each name that is tried.

**Test.** `tests/defects/tools/pg_dump_refuses_view_after_namesake_column_is_added.py`.
