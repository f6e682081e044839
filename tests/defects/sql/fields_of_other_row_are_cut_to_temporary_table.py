"""`(row).*` of a subquery's row silently gives a temporary table's columns, in that table's order, and leaves the row's others out.

Class: wrong. Before 3cfb4836 the query got 0A000.
Promise: docs/sql.md: what is not as in PostgreSQL is refused, and not answered otherwise.
Cause: crates/sql/src/compile/row_value.rs, `fields_named` and `untyped_shape`, take any `record` for the row of the one temporary table
whose whole row has come up in the statement. `untyped_field` then finds each field by name, and nothing checks that the row has no others.
Right outcome: PostgreSQL's ('NLRTM', 1, 40), or an error.
In the control the statement does not use the temporary table's whole row.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERY = """SELECT (after).* FROM (
    SELECT {} AS before, changed AS after FROM staged, (SELECT 'NLRTM'::text AS berth, 1 AS id, 40 AS teu) changed
) pair"""
RIGHT = [("NLRTM", 1, 40)]
# Records from other places, each with what PostgreSQL gives, unless it refuses.
SIBLINGS = {
    """SELECT coalesce((other).id, 5) / 2 FROM (
        SELECT staged, other FROM staged LEFT JOIN (SELECT 0.5::float8 AS id) other ON false OFFSET 0) s""": [(2.5,)],
    """SELECT (pair).* FROM (SELECT staged, jsonb_each_text('{"a": 1}') AS pair FROM staged OFFSET 0) s""": [("a", "1")],
    "SELECT (made).* FROM (SELECT staged, make() AS made FROM staged OFFSET 0) s": [("NLRTM", 1, 40)],
    "SELECT u.* FROM (SELECT staged, ARRAY[ROW(7, 'NLRTM'::text)] AS list FROM staged) s, unnest(list) u": None,
}
MAKE = "CREATE FUNCTION make(OUT berth text, OUT id int, OUT teu int) LANGUAGE sql AS $$ SELECT 'NLRTM', 1, 40 $$"

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TEMPORARY TABLE staged (id integer PRIMARY KEY, berth text); INSERT INTO staged VALUES (1, 'SGSIN')")
    control = attempt(a, QUERY.format("staged.id"))
    sql(a, MAKE)
    answers = [(attempt(a, query), right) for query, right in {QUERY.format("staged"): RIGHT, **SIBLINGS}.items()]
if control not in (RIGHT, "0A000"):
    not_staged(f"the control gave {control}")
wrong = [seen for seen, right in answers if not isinstance(seen, str) and seen != right]
verdict(bool(wrong), f"it gave {wrong}, and the control {control}")
