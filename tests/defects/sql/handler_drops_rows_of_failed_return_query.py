"""If RETURN QUERY fails part of the way and a handler catches that, the rows before the error are missing from the function's
result.

Class: wrong.
Promise: docs/triggers.md, "Triggers, exception handlers, `EXECUTE` and procedures mean what they do in PostgreSQL 15."
Cause: `return_query` (crates/sql/src/compile/step/result.rs) is compiled as a FOR loop, and `repeat` (run/routine.rs,
`Head::Rows` and `Head::Executed`) buffers its rows and on an error cuts them to a FOR loop's whole batches, or drops them.
PostgreSQL's RETURN QUERY has no batches.
Right outcome: PostgreSQL 15 returns 1 and 2 from all three functions. `0A000` is right too.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERY = "SELECT it::int FROM unnest(given) it"
BODIES = {
    "control": "FOREACH one IN ARRAY given LOOP RETURN NEXT one::int; END LOOP",
    "query": f"RETURN QUERY {QUERY}",
    "executed": "RETURN QUERY EXECUTE 'SELECT it::int FROM unnest($1) it' USING given",
}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection, seen = connect(sites["A"]), {}
    for name, body in BODIES.items():
        sql(
            connection,
            f"""CREATE FUNCTION f_{name}(given text[]) RETURNS SETOF int LANGUAGE plpgsql AS $$
            DECLARE one text; BEGIN {body}; EXCEPTION WHEN invalid_text_representation THEN RETURN; END $$""",
        )
        seen[name] = attempt(connection, f"SELECT * FROM f_{name}(ARRAY['1', '2', 'end'])")
    if seen["control"] != [(1,), (2,)]:
        not_staged(f"RETURN NEXT gave {seen['control']}")
    verdict(any(it not in ([(1,), (2,)], "0A000") for it in seen.values()), f"the functions gave {seen}")
