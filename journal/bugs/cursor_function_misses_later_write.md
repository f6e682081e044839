# A function in a cursor missed what its transaction wrote before the FETCH

**How it showed.** A block declared a cursor for `SELECT f()`, updated a row that the `VOLATILE` function reads, and fetched. It got the old value, where PostgreSQL gives the new (P92, P96, P97).
So it was with `current_setting` and a SET, with a portal that is fetched in parts or bound before the write, and with a cursor WITH HOLD that is written under before its COMMIT.

**Cause.** All rows are computed when the query is called. PostgreSQL computes each when it is fetched, and a `VOLATILE` function then takes a new snapshot.

**Fix.** A refusal. The compiler says whether a query reads tables through such a function, or reads settings. The session notes each write and SET that comes while a cursor or portal is open, and a later fetch that could have shown it gets `0A000`.

**Test.** `tests/defects/sessions/cursor_function_misses_later_write.py`.

**Cost.** The refusal does not ask which table was written or which setting changed, and `VOLATILE` is the default. So a loop that fetches through such a function and writes must now declare it `STABLE`.

**Review.** [Other changes escaped it](cursor_misses_other_changes.md), and it refused two harmless loops.
