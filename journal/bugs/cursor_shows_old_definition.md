# A cursor showed a definition from before its transaction's DDL

**How it showed.** A cursor was open on `pg_indexes`, and its transaction renamed a column. The next fetch had the old name in `indexdef`, where PostgreSQL 15 has the new one (P96).
So with a view's definition, a column's or a parameter's default and a CHECK's clause.

**Cause.** In PostgreSQL those columns call `pg_get_indexdef` or its kin at each fetch. Here a cursor's rows are made at once, and since [loops over system tables were allowed](loop_over_tables_is_refused.md) nothing refused the fetch.

**Fix.** A query that reads such a column counts as one that calls those functions (`SystemTable::computed_columns`). Its fetch after DDL gets `0A000`.

**Test.** `tests/defects/sessions/cursor_shows_old_definition.py`.

**Cost.** A loop that reads those columns, by `*` too, cannot run DDL or change its `search_path` between fetches. One that reads only names and types still can.

**Review.** [`USING` and `pg_settings` escaped it](cursor_misses_change_in_system_table.md).
