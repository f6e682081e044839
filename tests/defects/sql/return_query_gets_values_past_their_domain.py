"""RETURN QUERY neither checks nor fits the domains of its function's result, so INSERT ... SELECT stores values that the column's
domain forbids.

Class: wrong. A column of `CHECK (VALUE > 0)` holds -1, and one over `varchar(3)` holds six letters.
Promise: docs/types.md, "Enums, domains and composite types mean what they do in PostgreSQL 15."
Cause: `return_query` (crates/sql/src/compile/step/result.rs) and `return_executed` (step/late.rs) compare base types only, and
emit the values as they are. The call's columns still carry the domain, so `Compiler::store` (compile/write.rs) leaves out its
check.
Right outcome: PostgreSQL 15 gives `42804` and stores nothing. `23514` or `22001` with no row is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

BODIES = {
    "control": "size := -1; code := 'NLR'; RETURN NEXT",
    "query": "RETURN QUERY SELECT -1, 'NLRTM1'::varchar",
    "executed": "RETURN QUERY EXECUTE $q$SELECT -1, 'NLR'::varchar$q$",
}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE DOMAIN teu AS int CHECK (VALUE > 0); CREATE DOMAIN code3 AS varchar(3)")
    sql(connection, "CREATE TABLE bookings (id text PRIMARY KEY, size teu, code code3)")
    answers = {}
    for name, body in BODIES.items():
        sql(
            connection,
            f"CREATE FUNCTION f_{name}() RETURNS TABLE (size teu, code code3) LANGUAGE plpgsql AS $$ BEGIN {body}; END $$",
        )
        answers[name] = attempt(connection, f"INSERT INTO bookings SELECT '{name}', * FROM f_{name}()")
    if answers["control"] != "23514":
        not_staged(f"RETURN NEXT gave {answers['control']}")
    rows = sql(connection, "SELECT * FROM bookings")
    verdict(bool(rows), f"the inserts gave {answers}, and the table holds {rows}")
