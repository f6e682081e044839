# An index disagrees with a scan once a built-in is shadowed

Class: wrong. It was in no release.

**Found by:** its author's doubt, which an independent test of [the new indexes](../index-forms.md) confirmed.

**How it showed:** `norm(s)` was indexed, and its body called `length(s::varchar)`. After `CREATE FUNCTION length(varchar)`, `WHERE norm(s) = 2` found 9 rows through the index, and 2,000 by a scan.

**Cause:** an index runs the body among the built-ins alone, and a statement runs it under its search path. The planner takes the two calls for the same.

**Fix:** no function may have the name of a built-in that an indexed function's body has as a word. Whichever comes second is refused: the index or the function.
Comparing the two compiled bodies would refuse less, but a statement's functions are linked only after it is planned.

**Test:** `tests/defects/sql/index_disagrees_with_shadowed_built_in.py`.
