# A login to any database name got the real one

**How it showed.** Prisma's `migrate diff` logged in to its "shadow" database, emptied it, and so emptied the live tables.

**Cause.** `log_in` never looked at the `database` of the startup message.

**Fix.** Once the password is proved, any name but `tidemark` gets `3D000`. A startup message with no name is still accepted.

**Test.** `a_login_to_another_database_is_refused` in `crates/tidemark/tests/sessions/messages.rs`.

**Cost.** A connection string must name `tidemark`, unless the user has that name: libpq sends the user's name by default. The
strings that the commands print already do.
