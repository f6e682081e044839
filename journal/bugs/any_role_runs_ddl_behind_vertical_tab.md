# Any role ran DDL behind a vertical tab

**How it showed.** A role with no rights put `\v` before CREATE UNIQUE INDEX and read a duplicate value in the error. With VALIDATE
CONSTRAINT it changed every site's catalog.

**Cause.** Rights were checked on the text's first word, and the scanner did not take `\v` for white space although the parser does. The
guard stopped only the first write, and validations run as the node itself.

**Fix.** The engine refuses a plan whose action is a change of the schema or of roles before it runs, unless the caller is an administrator
(`sql/src/run/mod.rs`). The scanner also skips `\v`, for the sake of the other tests of a first word, such as READ ONLY's.

**Test.** `no_white_space_gets_a_change_of_the_schema_past_a_roles_rights` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** None known.
