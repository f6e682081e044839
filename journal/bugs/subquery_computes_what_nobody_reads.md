# A view or a WITH computed columns that nobody read

**How it showed.** `WITH f AS (SELECT capacity, 100 * sold / capacity AS percent FROM sailings) SELECT percent FROM f WHERE capacity > 0` got `22012`. A count over a view ran the view's subquery for each row.

**Cause.** A subquery was planned before the query around it, and computed all its outputs for all its rows.

**Fix.** A simple subquery becomes part of the query that reads it, and the others lose their unread outputs. See [the planner](../planner.md).

**Test.** `tests/defects/sql/subquery_computes_what_nobody_reads.py`, and `nothing_is_computed_that_nobody_reads` in `crates/sql/tests/engine/planner.rs`.
