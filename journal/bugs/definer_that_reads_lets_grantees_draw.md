# A definer function that only reads let its grantees call `nextval`

**How it showed.** A role with EXECUTE on such a function, and nothing else, could use up any sequence.

**Cause.** `note_write_grants` counted every `VOLATILE` definer as a way to write, and that is the default.

**Fix.** It compiles the function, and leaves it out if it has no write, draw, lock, call of a user's function or part that does
not compile.

**Test.** `a_definer_function_that_only_reads_makes_no_writer_of_its_grantees` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** GRANT compiles those functions. So does [replacing a view](replaced_view_needs_new_grant.md).
