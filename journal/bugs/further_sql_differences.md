# Ten statements silently differed from PostgreSQL

**How it showed.** `to_json(excluded)` stored a dropped column, `ORDER BY s COLLATE "C"` sorted by an output, two volatile calls
ran once, and so on. The script lists all ten.

**Cause.** Each is a mistake of its own, which the script names.

**Fix.** Eight give PostgreSQL's answer. A call that fits both a built-in aggregate and a user's function gets `0A000`. So does
`nextval` in a cursor, or beyond a portal's row limit.

**Test.** `names.slt`, `evaluation.slt`, `foreign_keys.slt`, `dates.slt` and `tidemark/stored_texts.slt` in `tests/sql`, and
`a_cursor_draws_no_values_for_rows_that_may_never_be_fetched` in `crates/tidemark/tests/sessions/settings.rs`.

**Cost.** Those two refusals. `(f(...)).*` on a volatile function of yours now calls it once for each column, as PostgreSQL does.
