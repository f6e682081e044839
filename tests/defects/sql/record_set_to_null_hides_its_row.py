#!/usr/bin/python3
"""P92: below `r := NULL`, even in a branch that is not taken, a record is NULL, is NOT NULL, and is returned as NULLs."""
from common import attempt, cluster, connect, sql, verdict

FILL = "SELECT 1 AS a, 2 AS b INTO r"
KEPT, CLEARED = f"{FILL}; IF false THEN r := NULL; END IF", f"{FILL}; r := NULL"
TESTS = "RETURN ROW((r IS NULL)::int, (r IS NOT NULL)::int)"
# A function's body, and its allowed answers. The first is that of PostgreSQL 15.
CASES = [(f"{KEPT}; RETURN r", [(1, 2)]), (f"{KEPT}; {TESTS}", [(0, 1)]), (f"{KEPT}; RETURN ROW(r.b, r.a)", [(2, 1)]),
         (f"{KEPT}; q := r; p := q; RETURN p", [(1, 2)]), (f"{KEPT}; RETURN NEXT r", [(1, 2)]),
         (f"{CLEARED}; RETURN r", [(None, None)]), (f"{CLEARED}; {TESTS}", [(1, 0)]), (f"{CLEARED}; RETURN ROW(r.b, r.a)", "55000"),
         (f"{FILL}; q := r; p := r; r := NULL; q := r; p := q; RETURN p", [(None, None)]), (f"{CLEARED}; RETURN NEXT r", "55000"),
         (f"r := NULL; {TESTS}", [(1, 0)]), ("r := NULL; RETURN r", [(None, None)]),
         (f"r := NULL; FOR i IN 1..2 LOOP p.a := (r IS NULL)::int; {FILL}; END LOOP; RETURN p", [(0, None)], "0A000"),
         (f"{FILL}; IF false THEN r := ROW(); END IF; RETURN r", [(1, 2)])]

wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE pair (a int, b int)")
    for number, (body, *allowed) in enumerate(CASES):
        sql(client, f"""CREATE FUNCTION f{number}() RETURNS {"SETOF" * ("NEXT" in body)} pair LANGUAGE plpgsql
            AS $$ DECLARE r record; q record; p pair; BEGIN {body}; END $$""")
        if (got := attempt(client, f"SELECT * FROM f{number}()")) not in allowed:
            wrong.append(f"{body} gave {got}")
verdict(bool(wrong), "; ".join(wrong) or "a record is NULL only once that has been assigned")
