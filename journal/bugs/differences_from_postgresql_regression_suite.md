# Eight differences from PostgreSQL

**Found by** an independent test of the clients.

**How it showed.** Statements of PostgreSQL's regression suite had other outcomes than in PostgreSQL 15.

**Cause.** Each had its own.

**Fix.** They are as follows.

| what differed | fix |
| --- | --- |
| In a view, the whole row of another view lacked the columns that it had gained. | Those are kept without names, as a table's are, instead of being cut off. |
| An UPDATE kept a partly NULL key under `MATCH FULL NOT VALID`. | Such a row is never excused from its check. |
| A dropped column could be written by the name that keeps its place. It could be read too. | That name finds no column. |
| A column could be called `xmin`, so that its dump could not be loaded. | PostgreSQL's system columns get `42701`, except in a restore. |
| `json_agg` over a window ignored the login's time zone. | It notes that it assumes UTC, as a plain aggregate does, and gets `0A000` in another zone. |
| `GROUP BY l.k` did not allow the `k` of `USING (k)`, if that was computed. | It is grouped once all that it is made from is. |
| `RESET ROLE` and `RESET SESSION AUTHORIZATION` got `55P02`. | They do nothing, since neither can be set. |

**Cost.** A script that makes a column with such a name must choose another.

**Test.** `tests/defects/sql/differences_from_postgresql_regression_suite.py`.
