"""A table whose column an index's function names by `%TYPE` can be replaced, and the unique index then takes a duplicate and hides a row.

Class: wrong
Promise: docs/types.md: a change to a table's columns is refused while an index has "a function of yours that declares a variable by that
table's row, or by the `%TYPE` of that column".
Cause: `require_declarations_unaffected` in crates/sql/src/ddl/indexed_types.rs is called only for changes of columns. DROP TABLE and
RENAME TO do not call it, so a migration that builds a new table and swaps the names changes what the index means. (PostgreSQL does not
guard this either.)
Right outcome: the swap is refused, or the duplicate is.
The control swaps in a table with the same type.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def run(name, new_type):
    sql(a, f"CREATE TABLE {name} (id int PRIMARY KEY, code text); CREATE TABLE {name}_boxes (id int PRIMARY KEY, code text)")
    body = f"DECLARE v public.{name}.code%TYPE; BEGIN v := x; RETURN v; END"
    sql(a, f"CREATE FUNCTION {name}_of(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ {body} $$")
    sql(a, f"CREATE UNIQUE INDEX ON {name}_boxes ({name}_of(code))")
    sql(a, f"INSERT INTO {name}_boxes VALUES (1, '01')")
    swap = attempt(
        a, f"CREATE TABLE fresh (id int PRIMARY KEY, code {new_type}); DROP TABLE {name}; ALTER TABLE fresh RENAME TO {name}"
    )
    second = attempt(a, f"INSERT INTO {name}_boxes VALUES (2, '01')")
    found = attempt(a, f"SELECT id FROM {name}_boxes WHERE {name}_of(code) = {name}_of('01') ORDER BY id")
    return swap, second, found


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    if (control := run("same", "text"))[1:] != ("23505", [(1,)]):
        not_staged(f"the control gave {control}")
    seen = run("codes", "int")
    verdict(seen[1:] != control[1:], f"the swap, a second '01' and a lookup of '01' gave {seen}; the control gave {control}")
