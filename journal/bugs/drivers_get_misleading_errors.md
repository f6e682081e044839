# Valid statements got errors that blamed the client

**How it showed.** MOVE on a portal got `34000`, `pg_temp` `3F000`, and range constructors, multiranges and large objects "does
not exist".

**Cause.** The lists of what is refused lacked them.

**Fix.** They get `0A000`.

**Test.** `what_postgresql_has_built_in_is_refused_as_unsupported` and `a_portal_does_what_it_was_bound_to_once_or_is_refused` in
`crates/tidemark/tests/sessions/messages.rs`.

**Cost.** None known. asyncpg's `Cursor.forward` is refused, and does not work.
