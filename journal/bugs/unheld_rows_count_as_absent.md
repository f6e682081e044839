# Rows that are not held count as absent

**How it showed.** "Sell unless the destination is closed" sold, when the closure was at a port that this site did not copy. It took a view, a WITH, a UNION, an optional
parameter, `upper()` or a join that the planner turned round. That breaks P42.

**Cause.** The refusal came from the store, so only a plan that sought that very owner met it. Any other plan scanned the owners held here, and found no match.

**Fix.** Each table's owners are [derived from the statement](../scope.md) before it is planned, and tested before it reads.

**Test.** `tests/defects/sql/unheld_rows_count_as_absent.py`, and `scope.rs` and `random_scope.rs` in `crates/sql/tests/engine`.

**Cost.** None for a statement on one table with `port = value`. The decision has the figures for others.
