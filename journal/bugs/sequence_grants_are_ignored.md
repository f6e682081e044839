# Grants on sequences were ignored

**How it showed.** A role with only `USAGE` on a sequence got `42501` from `nextval`. A role that could write any one table could draw from every sequence.

**Cause.** Sequences had no grants: drawing went by whether the role may write at all, and `GRANT USAGE` was accepted and dropped.

**Fix.** A sequence keeps its grants of `USAGE`, and a backup carries them. `nextval` checks them for a role outside `tidemark_writer`.
A `serial` column's default was exempt at first: see [last_sql_differences](last_sql_differences.md).

**Test.** `drawing_from_a_sequence_takes_a_grant_on_it_except_for_an_identity_column` in `crates/tidemark/tests/sessions/privileges.rs`, and
`tests/defects/sql/sequence_grants_are_ignored.py`.

**Cost.** A sequence's entry has a new field, which is empty in older ones, and there is a new privilege. Earlier grants were never stored, so a role outside
`tidemark_writer` that calls `nextval` itself, or in a function that is no definer, must be granted `USAGE` again.
