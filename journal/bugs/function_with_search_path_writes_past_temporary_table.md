# A function with `SET search_path` emptied the lasting table where the temporary one was meant

**Found by** an independent test of functions and temporary tables.

**How it showed.** `DELETE FROM rates` in such a function left the session's temporary `rates` alone, and deleted the lasting rows.

**Cause.** A function's own path was treated as a view's stored text is, which never sees `pg_temp`.

**Fix.** Only stored texts and the functions of indexes skip `pg_temp` (`Catalog::is_for_all_sessions`). A plan depends on whether its session has a room, apart from the path that it went by.

**Siblings.** The functions that such a function calls. Seeing the table would have let it into every definer function, so [that was closed with it](temporary_default_runs_as_administrator.md).

**Cost.** Sessions with and without temporary tables take turns to compile such a function, as they do for any other.

**Test.** `tests/defects/guards/function_with_search_path_writes_past_temporary_table.py` fails without the fix. `crates/tidemark/tests/sessions/other_rights.rs` has the siblings.
