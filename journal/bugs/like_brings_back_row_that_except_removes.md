# LIKE brought back a row that EXCEPT removes

Found by an independent test of the clients, with `char(11)` and `char(12)`.

**Cause.** LIKE counted as a comparison, but it sees the padding that equality ignores.

**Fix.** On `character(n)` it no longer does.

**Cost.** Such a LIKE is tested on the result of a view or a set operation.

**Test.** `tests/defects/sql/like_brings_back_row_that_except_removes.py`.
