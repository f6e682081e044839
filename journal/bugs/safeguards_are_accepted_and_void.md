# Some safeguards were accepted and void

**How it showed.** `client_min_messages = info` hid every WARNING, `plpgsql.extra_errors` did nothing, and `IN DATABASE staging`
changed a role everywhere.

**Cause.** `info` was ranked above `error`. Settings of PL/pgSQL passed for custom ones. Names of databases were dropped, and
`is_superuser` was a constant.

**Fix.** `info` ranks below `notice`. `is_superuser` is on for administrators. `plpgsql.extra_errors`, `variable_conflict` and
`check_asserts` accept only their defaults. IN DATABASE, ALTER DATABASE of another name, and a database before a table's name get
`0A000`.

**Test.** `what_a_setting_would_change_is_changed_or_refused` in `crates/tidemark/tests/sessions/settings.rs`,
`tests/sql/names.slt` and `tests/sql/tidemark/refused.slt`.

**Cost.** Those refusals.
