# The scope's check showed a row that a view hides

Found by an independent test of SQL. A cast's error quoted a hidden value.

**Cause.** The query that finds which owners rows name took the reader's conditions, without the join that hides rows.

**Fix.** It leaves out conditions that can fail on the columns of such a view. That refused ordinary queries, and [was replaced](view_is_refused_for_port_it_does_not_need.md).

**Cost.** Such a condition no longer rules out owners, so the statement may need a port that is not held, and be refused.

**Test.** `tests/defects/sql/scope_check_shows_row_that_view_hides.py`.
