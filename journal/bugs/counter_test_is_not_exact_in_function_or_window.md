# A counter's test is not exact inside a function or over a window

**Found by.** An independent test of the latest fixes.

**How it showed.** A block that was told that 40 are free committed when 10 were, if the comparison was in a function's body, of a window's sum, or of the rows of a function in a select list.

**Cause.** What a value is used for is followed within one query, and not into a function's body or through those slots.

**Fix.** None yet. Taking every argument for tested would undo the promise that a function may show a recent number. Each function needs a summary of what it tests, which would also mend [the opposite mistake](counter_is_exact_for_filter_on_other_column.md).

**Cost.** None.

**Test.** `tests/defects/bookings/counter_test_is_not_exact_in_function_or_window.py`, which is expected to fail.
