# `"$user"` and `pg_temp` in a search path meant the real table

**How it showed.** A role with a schema of its own name, or a session with `pg_temp` first in its path, emptied `public.orders`.

**Cause.** Both words were taken for schemas that do not exist, and skipped.

**Fix.** Before each statement the engine looks for a schema with the role's name, and puts it in place of `"$user"`, also in the
default path. Making anything while `pg_temp` is the first usable schema gets `0A000`. For functions, see
[user_schema_in_function_means_other_table](user_schema_in_function_means_other_table.md).

**Test.** `a_search_path_has_the_roles_own_schema_and_makes_nothing_in_a_temporary_one` in
`crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** One more read of the catalog for each statement of a role other than `tidemark`. Not measured.
