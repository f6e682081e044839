# A counter's test is not exact inside a function or over a window

**Found by.** An independent test of the latest fixes.

**How it showed.** A block that was told that 40 are free committed when 10 were, if the comparison was in a function's body, of a window's sum, or of the rows of a function in a select list.

**Cause.** What a value is used for is followed within one query, and not into a function's body or through those slots.

**Fix.** [One analysis of the linked plan](../tested-numbers.md) follows each value through subqueries, variables, arguments and results. Any use that is not known to be harmless makes the read exact. It replaces the flags on calls and subqueries.

**Siblings.** `LIKE`, `@>`, a cast to `boolean`, `DISTINCT`, `UNION`, `GROUP BY`, `ORDER BY` with a limit or in an aggregate or a window, `GREATEST`, a series, a loop's bound, `RETURNING INTO`, `EXECUTE`, and a `CASE` in an UPDATE's `SET`.

**Cost.** Those forms now get `40001` when the number has moved, and wait for a partner as without counters. So do the variables of a function that has an `EXECUTE`.

**Test.** `tests/defects/bookings/counter_test_is_not_exact_in_function_or_window.py`, and `crates/tidemark/tests/sessions/counters.rs`.
