# A condition took some rows out of a group

**Found by** a new random test of values that are equal but differ, and also by an independent test of clients.

**How it showed.** `count(*) OVER (PARTITION BY n)` in a subquery gave 5 and not 17 under `WHERE n::text = '10'`. Sums under `GROUP BY` were too small too.

**Cause.** A condition on a key was tested before the grouping. That is right only if it gives one result for all equal keys, and a cast to text
tells 10 from 10.00. The earlier fix had looked at `EXCEPT` and `INTERSECT` alone. PostgreSQL 15 makes the same mistake in the simplest forms,
so a comparison with it could not find this.

**Fix.** Only comparisons get beneath anything that merges rows, also from `HAVING`. `planner/clauses.rs` describes a query's clauses once,
and each rewrite names those that it allows.

**Cost.** With a condition such as `lower(key) = 'a'`, all the rows are grouped first. No index could serve it before either.

**Test.** `a_condition_on_a_key_keeps_whole_groups` in `crates/sql/tests/engine/random_values.rs`.

At first the random test found only one of four earlier bugs. It lacked an order by an index's second column, an EXCEPT outside a view, and an arm that fails without reading a column.
With each bug put back by itself, 2,000 statements now have 2 wrong answers for NULLS LAST, 4 for EXISTS, 49 for EXCEPT and 7 for a view's arms. Without them, 200,000 had none (seeds 9101 to 9104).
