# A counter's test was still not exact in RETURNING, over a function, in INTERSECT or in some CASEs

**Found by.** An independent test of the fixes to bookings.

**How it showed.** A block was told that 40 were free, and committed when 10 were.

**Cause.** [The first fix](counter_comparison_is_not_exact_behind_cast.md) did not look at RETURNING, stopped at functions, and knew a test only by its operator.

**Fix.** RETURNING goes through the same pass. A function whose result is tested runs as a test. So do the branches of INTERSECT and EXCEPT, a CASE's conditions and the operands of AND, OR and NOT.

**Cost.** Those forms get `40001` when the number has moved.

**Test.** `tests/defects/bookings/counter_comparison_is_not_exact_in_more_forms.py`, and one more form in `sessions/counters.rs`.
