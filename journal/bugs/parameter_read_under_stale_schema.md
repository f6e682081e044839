# Parameters were read as a column's old type

**How it showed.** Just after ALTER COLUMN TYPE, an INSERT at another node stored `'007'` as `'7'`.

**Cause.** Parse inferred the types on its node's view, and the leader took them as given.

**Fix.** A statement carries the types that its client declared. Each run infers the others again, under its own schema, and gives
`0A000` unless they are the same or a wider integer. COPY is checked in the same way. The connection's next Parse is at or after
the failed run.

**Test.** `parameters_that_were_read_as_an_older_type_are_not_stored` in `crates/tidemark/tests/sessions/schema_changes.rs`.

**Cost.** A second look-up of a plan for each execution with inferred parameters, and a new field in a program. A statement that
was prepared before such a change must be prepared again, where PostgreSQL would keep the old types.
