# psycopg 3 never recovered from a change of a parameter's type

**How it showed.** A statement that it had prepared got `0A000` at every try, for as long as the connection lasted.

**Cause.** The fix of `parameter_read_under_stale_schema` asks the client to prepare the statement again, which psycopg 3 does not
do.

**Fix.** After that error, the next Bind infers the types anew, unless the client has been told the old ones or the columns have
changed too.

**Test.** `a_statement_whose_client_was_told_no_types_follows_their_change` in `crates/tidemark/tests/sessions/schema_changes.rs`.

**Cost.** Such a statement still fails once on each connection.
