# An IN list lost rows through a view

**How it showed.** `rate IN (0.1, 0.2)` found two rows in a table, and none in a view of it.

**Cause.** The copy of the list inside the view compared each value in its own type, and the list outside in a common one. That
common type was also used for a lone value and for columns, where PostgreSQL uses a plain `=`.

**Fix.** The copy uses the list's type. A lone value, and a member that reads a column, is compared by itself wherever that makes
a difference.

**Test.** `tests/sql/evaluation.slt`.

**Cost.** None known.
