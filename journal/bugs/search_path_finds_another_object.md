# A name meant another object than in PostgreSQL

**How it showed.** `account.amount%TYPE` took its type from `public`, so a function stored rounded amounts. Calls chose other
overloads.

**Cause.** `%TYPE` did not use the search path. Overloads came only from the first schema that had the name, and built-in ones
always won.

**Fix.** Tables in declarations are found along the path. Overloads are gathered from all its schemas, and one that comes before
`pg_catalog` hides a built-in function. The sequence inside a function with `SET search_path` is found by the fix of
`definer_runs_helpers_on_callers_path`.

**Test.** `tests/sql/sessions/search_path.slt`.

**Cost.** None known.
