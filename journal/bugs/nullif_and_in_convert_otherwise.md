# NULLIF and IN converted some values otherwise than PostgreSQL

**How it showed.** `nullif(0.1::real, 0)` gave `0.10000000149011612`, and `nullif` of a `date` and a `timestamp` gave a `timestamp`. `n IN (7::real, 16777217)` found 16777217, where PostgreSQL finds 16777216.

**Cause.** Our comparisons bring both sides to one type. PostgreSQL compares `real` with `double precision`, the dates and timestamps, and `name` with `text` as they are, so NULLIF keeps its first argument's type.
And it rounds a list's members to their common type, `real`, before it widens them.

**Fix.** `null_if` (`crates/sql/src/compile/call.rs`) keeps the type for those pairs. A list of reals is rounded first (`is_list_of_reals`), also where it is repeated inside a view.

**Test.** `tests/sql/evaluation.slt`.

**Cost.** A view, a default or a CHECK with such an expression now gives PostgreSQL's type and value.
