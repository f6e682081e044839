# A query's test of a counter was not held exact behind a cast or a subquery

**Found by.** An independent test of counters.

**How it showed.** `free >= 39.5` found 50, and the block committed when 10 were left.

**Cause.** The planner knew two uses of a column: a bare comparison with a steady value, and all else, which it took for "only shown".

**Fix.** Each use has a `Purpose`: shown, tested or both. It is carried down through expressions, subqueries in FROM, set operations, groups and windows. A column that is only tested is read as it is without the setting. One that is also shown must be the true number, so an offset is a conflict. What is planned apart from its reader, as a materialized or recursive `WITH` is, counts as tested.

**Siblings.** Arithmetic, `IN`, `BETWEEN`, `CASE`, a join on the number, `HAVING`, a scalar subquery, `ANY` and a materialized `WITH` had the same hole. Busy columns go by the same uses. An independent test then found [more](counter_comparison_is_not_exact_in_more_forms.md).

**Cost.** Those forms get `40001` when the number has moved, and wait for a partner as they do without the setting. Loading a row and writing it back is as before.

**Test.** `tests/defects/bookings/counter_comparison_is_not_exact_behind_cast.py`. `sessions/counters.rs` has 14 forms that must be exact, and 12 ordinary ones that must still commit.
