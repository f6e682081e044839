# A query is answered where PostgreSQL fails while it plans

**Open.** For a while it was wrongly called [a limit](../limits-of-the-design.md). No value is wrong: the rows are those that the query defines. What is missing is an error from a part that no row reaches.

**How it shows.** `SELECT 1 / zero FROM (SELECT 0 AS zero) AS s, empty_table` gives no rows, and PostgreSQL gives `22012`.

**Cause.** Its planner makes constants that our compiler does not: it merges subqueries, calls your `IMMUTABLE` functions, and rewrites some conditions.

**What was tried.** A statement is [now refused](last_sql_differences.md) if an operation on literals fails, also through CASE, COALESCE, NULLIF and the like.
Of 15,000 random expressions that were rich in zeros, that left 1 where PostgreSQL alone failed, and refused 1,984 that it fails and 43 that it does not.
The rest would take a copy of its planner. Refusing all that it might fold would refuse every call of a function with literals.

**Test.** `tests/defects/sql/planned_constants_do_not_fail.py`, which is expected to fail. Its cases were checked on PostgreSQL 15.
