# A filter on any column of a table function makes its counter exact

**Found by.** An independent test of the latest fixes.

**How it showed.** A block that loads its row through a table function, with a condition or a join on another column, gets `40001` when the number has moved. d35c3701 committed it.

**Cause.** [Our fix](counter_comparison_is_not_exact_in_more_forms.md) runs the whole function as a test if any of its columns is tested.

**Fix.** [The analysis](../tested-numbers.md) follows each column of a function's rows, and each field of a row, by itself.

**Siblings.** OUT parameters, `RETURNS TABLE`, a row variable, a field of a function's value, and a window beside a filter on another column.

**Cost.** None.

**Test.** `tests/defects/bookings/counter_is_exact_for_filter_on_other_column.py`, and `crates/tidemark/tests/sessions/counters.rs`.
