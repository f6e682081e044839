"""A role that may read only a view gets 55T03 for a port that only rows name which its STABLE function rules out.

Class: promise
Promise: docs/scope.md: `x.port = c.destination` names "the destinations of the rows of `c` that pass their own conditions".
Cause: journal/bugs/view_only_role_is_refused_for_port.md.
Right outcome: B's closure, as a role gets that may read the view's tables.
"""

from defaults import attempt, cluster, connect, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.closures]\nB = ["A"]\n'

with cluster(CLUSTER) as (_, sites):
    a = connect(sites["A"])
    sql(
        a,
        """CREATE TABLE calls (port text, voyage int, destination text, teu int, PRIMARY KEY (port, voyage));
        CREATE TABLE closures (port text, berth int, PRIMARY KEY (port, berth));
        CREATE VIEW affected AS SELECT c.*, x.berth FROM calls c JOIN closures x ON x.port = c.destination;
        CREATE FUNCTION is_large(n int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n > 10; END'""",
    )
    sql(a, "CREATE ROLE clerk LOGIN PASSWORD 'only-the-view'")
    sql(a, "GRANT SELECT ON affected TO clerk")
    sql(a, "INSERT INTO calls VALUES ('A', 7, 'B', 20), ('A', 8, 'C', 5)")
    sql(connect(sites["B"]), "INSERT INTO closures VALUES ('B', 1)")
    clerk = connect(sites["A"], user="clerk", password="only-the-view")
    assert attempt(clerk, "SELECT teu FROM calls WHERE port = 'A'") == "42501"
    control, seen = (attempt(it, "SELECT berth FROM affected WHERE port = 'A' AND is_large(teu)") for it in (a, clerk))
assert control == [(1,)], control
verdict(seen != control, f"with the function: {seen}")
