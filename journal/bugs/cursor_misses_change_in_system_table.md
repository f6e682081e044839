# A cursor over a system table missed a SET, or DDL under USING

**How it showed.** A cursor over `pg_settings` showed a value from before a SET that came between its DECLARE and its FETCH. One that joined `pg_indexes` by `USING (indexdef)` matched a definition from before DDL.
PostgreSQL 15 goes by what holds at the fetch (P96).

**Cause.** [An earlier fix](cursor_shows_old_definition.md) lists the columns that PostgreSQL computes at a fetch. It lacked those of `pg_settings`, and `USING` reads its columns by a path of its own.

**Fix.** `setting` and `source` count as `current_setting` does, and `USING` notes its columns as any other use does (`refer_to`). Such a fetch gets `0A000`.

**Test.** `tests/defects/sessions/cursor_misses_change_in_system_table.py`, which PostgreSQL 15 passes.

**Cost.** A loop that reads those two columns cannot SET between fetches.
