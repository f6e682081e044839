# An owner that an aggregate's argument names counts as absent

**How it showed.** Under the scope `'own'`, `sum(CASE port WHEN 'C' THEN 1 ELSE 0 END)` gave 0, though C had rows. So did `bool_or(port LIKE 'C%')` and a window function's FILTER.
`bool_or(port = 'C')` was refused, as it should be.

**Cause.** Only plain comparisons in the arguments of aggregates were looked at. The short form of CASE compares a copy of its operand, which was not known to be the owner.

**Fix.** Built-in tests count too, with the values that they are bound to, and so do the inputs of window functions.

**Test.** `a_condition_that_could_name_an_owner_is_never_taken_for_none` in `crates/sql/tests/engine/scope.rs`.

**Cost.** One more test of the owners for each such condition.
