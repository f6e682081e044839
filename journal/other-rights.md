# Temporary tables in code that has other rights

**The problem.** A role decides what its temporary table holds, and what its defaults and checks call. PostgreSQL looks there first, also in a
definer function, and leaves it to the function's author to list `pg_temp` last. Here any writer could run code as an administrator that way.

| option | why not, or why |
| --- | --- |
| Skip `pg_temp` in such code | `DELETE FROM t` would empty the lasting table where PostgreSQL empties the temporary one. That was [a bug already](bugs/function_with_search_path_writes_past_temporary_table.md). |
| Run the table's own expressions with the role's rights | The table would still stand in for a credit limit. |
| Allow a table that hides nothing and has no expressions | It keeps staging tables working. But it needs a second look-up for each name, and a table that is missing may be just what the function tests for. |
| Resolve as PostgreSQL does, and refuse if that finds a temporary table | Chosen. No statement that succeeds differs, and `SET search_path = public, pg_temp` works as it does there. |

**It is checked as the code runs.** One compiled function serves callers with and without a definer around them, so the compiler only notes what it
found (`Unit::uses_temporary`). That is read off its dependencies, so it also holds for a function that did not compile against the table's columns,
whose error a handler could swallow.

**Where it applies.** In a definer function, in a foreign key's action and in the function of a constraint, unless the session is an
administrator's. A refresh, a proof and a rewrite are only ever an administrator's. An index's functions are compiled without any session. A trigger has
its statement's rights, so it sees temporary tables as in PostgreSQL, where applications pass it the user's name in one.
