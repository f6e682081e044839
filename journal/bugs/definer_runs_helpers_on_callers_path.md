# A definer's helpers followed the caller's search path

**How it showed.** A role with one EXECUTE grant set its search path to another schema, and a helper of the definer function deleted that
schema's rows.

**Cause.** `SET search_path` was applied only while that one function's body was compiled.

**Fix.** Linking hands a function's path down to each callee that has none, and the cache of routines is keyed by it. While such a function
runs, the path is also the transaction's, so `nextval(text)`, `current_schema()` and `current_setting` follow it.

**Test.** `a_functions_search_path_holds_for_all_that_it_calls` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** A helper is compiled once for each path that it is called under. Not measured.
