"""A function with `SET search_path = public` does not see its session's temporary table, so its DELETE empties the lasting table
of that name.

Class: loss. The functions that it calls do the same. Without a lasting table it gets `42P01`, and an EXECUTE in the same
function finds the temporary one.
Promise: docs/reports.md, temporary tables "mean what they do in PostgreSQL 15". docs/tables.md, "`search_path` works as in
PostgreSQL, with two exceptions that get `0A000`."
Cause: `compile_attached` (crates/sql/src/compile/routine.rs) makes the function's path the catalog's `fixed_search_path`, as
for a view's stored text. catalog/names.rs puts `pg_temp` first only in the session's own path.
Right outcome: PostgreSQL 15 searches `pg_temp` first unless the path lists it, so only the temporary rows go. `0A000` with no
effect is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict


def clear(name, clause):
    sql(connection, f"CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES (1), (2), (3)")
    sql(
        connection,
        f"CREATE FUNCTION clear_{name}() RETURNS void LANGUAGE plpgsql {clause} AS $$ BEGIN DELETE FROM {name}; END $$",
    )
    sql(connection, f"CREATE TEMP TABLE {name} (id int)")
    sql(connection, f"INSERT INTO {name} VALUES (7)")
    answer = attempt(connection, f"SELECT clear_{name}()")
    counts = [sql(connection, f"SELECT count(*) FROM {schema}.{name}")[0][0] for schema in ("public", "pg_temp")]
    return answer if isinstance(answer, str) else "done", *counts


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    control = clear("control", "")
    if control != ("done", 3, 0):
        not_staged(f"without the clause: {control}")
    seen = clear("rates", "SET search_path = public")
    verdict(
        seen not in (("done", 3, 0), ("0A000", 3, 1)),
        "the call was {}, and left {} of 3 lasting rows and {} of 1 temporary".format(*seen),
    )
