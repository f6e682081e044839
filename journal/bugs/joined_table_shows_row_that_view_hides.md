# A joined table showed a row that a view hides

Found by an independent test of the core. A cast on the reader's table failed on the row that a hidden price had sought.

**Cause.** Only conditions on the view's own columns kept it from being merged into the reader's join.

**Fix.** A view that joins is merged only if every condition is [admitted](second_term_tells_of_row_that_view_hides.md), and no other source can fail (`is_silent`).

**Cost.** More views are planned by themselves, and given join keys. One that is then read whole computes its columns for all its rows, and may fail on one that the join drops. Not measured.

**Test.** `tests/defects/sql/joined_table_shows_row_that_view_hides.py`, and `no_error_tells_whether_a_hidden_row_has_a_value` in `engine/planner.rs`.
