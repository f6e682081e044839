# `import` of several materialized views never ended

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** It loaded all rows, and got `54000` at every run. The tables had no foreign keys.

**Cause.** All refreshes ran in the transaction that adds the foreign keys.

**Fix.** Each refresh is a transaction of its own, after all else.

**Cost.** None.

**Test.** `tests/defects/limits/import_of_several_views_never_ends.py`.
