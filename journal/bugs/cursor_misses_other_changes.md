# A cursor missed other changes that its transaction made before the FETCH

**How it showed.** [The refusal of such fetches](cursor_function_misses_later_write.md) was compared with PostgreSQL 15 (P92, P96). A cursor still gave old values if its view was renamed or the `search_path` changed after the write.
So it did with a function after a change of `search_path` or DDL, with `currval` after `nextval`, and with an interval as text after a change of `IntervalStyle`.
And two harmless loops got `0A000`: one that has had all its rows and asks once more, as Django's `iterator()` does, and one that sets a setting to the value that it has.

**Cause.** The query was judged by what its text meant at the fetch. Only writes and SET counted as changes, and every SET did.

**Fix.** It is described at DECLARE. There are five kinds of change (`Change`, in `session/src/cursors.rs`), and settings are compared, at ROLLBACK TO as well. A cursor that is past its end may fetch forward.

**Test.** `tests/defects/sessions/cursor_misses_other_changes.py`.

**Cost.** One description for each DECLARE. A loop over a query with a user's function can no longer run DDL or change its `search_path` between fetches.

**What it does not cover.** `FOR UPDATE` was [fixed later](locking_cursor_shows_changed_row.md). A function or a DO block counts as a plain write, which is enough: DDL in either gets `0A000`.

**Review.** It [refused loops over the system tables](loop_over_tables_is_refused.md).
