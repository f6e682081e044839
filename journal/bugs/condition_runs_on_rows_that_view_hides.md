# A condition ran on rows that a view hides

Found by an independent test of SQL. An error depended on a hidden row.

**Cause.** An arm that read no column was let in even if it could fail, but the row decides whether it is reached.

**Fix.** Nothing that can fail is let in inside CASE, OR or COALESCE. Two separate terms of a WHERE, of which the second has a value that fails, needed [another fix](second_term_tells_of_row_that_view_hides.md).

**Cost.** Such conditions no longer use the indexes of the view's tables. Not measured.

**Test.** `tests/defects/sql/condition_runs_on_rows_that_view_hides.py`.
