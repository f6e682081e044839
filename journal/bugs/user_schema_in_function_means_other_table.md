# In a function, `"$user"` meant another table

**How it showed.** A function with `SET search_path = "$user", public` emptied `public.stock` for a role that has its own `stock`.
A definer function deleted from its caller's table, where PostgreSQL goes by its owner.

**Cause.** `"$user"` is replaced once, in the session's path, by the role that has logged in.

**Fix.** Such a call gets `0A000` if the role has a schema of its name.

**Test.** `no_function_empties_another_table_than_its_role_would_mean` in `crates/tidemark/tests/sessions/privileges.rs`.

**Cost.** A definer function needs `SET search_path` before such a role can call it.
