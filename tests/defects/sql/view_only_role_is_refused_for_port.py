"""A role that may read only a view gets 55T03 for a port that only rows name which its STABLE function rules out.

Class: promise
Promise: docs/scope.md: `x.port = c.destination` names "the destinations of the rows of `c` that pass their own conditions".
Cause: journal/bugs/view_only_role_is_refused_for_port.md.
Right outcome: B's closure, as for the same condition written with an operator. No notice, error or write shows the row that names C.
"""

from defaults import attempt, cluster, connect, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.closures]\nB = ["A"]\n'
CASES = {
    "is_large(teu)": [(1,)],
    "(SELECT teu > 10)": [(1,)],
    "tells(teu)": [(1,)],
    "tells(teu) AND voyage + 0 > 0": [(1,)],
    # The row that names C passes these, or may.
    "NOT is_large(teu)": "55T03",
    "NOT tells(teu)": "55T03",
    "fails(teu)": "55T03",
    # These would keep what they are shown.
    "writes(teu)": "55T03",
    "draws(teu)": "55T03",
}
FUNCTIONS = {
    "tells(n int) RETURNS bool STABLE": "RAISE NOTICE 'saw %', n",
    "fails(n int) RETURNS bool STABLE": "IF n = 5 THEN RAISE 'saw %', n; END IF",
    "note(n int) RETURNS bool SECURITY DEFINER": "INSERT INTO notes VALUES ('A', n)",
    "writes(n int) RETURNS bool STABLE": "PERFORM note(n)",
    "draws(n int) RETURNS bool STABLE SECURITY DEFINER": "PERFORM nextval('kept')",
}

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
    sql(a, "CREATE TABLE notes (port text, teu int, PRIMARY KEY (port, teu)); CREATE SEQUENCE kept")
    for head, body in FUNCTIONS.items():
        sql(a, f"CREATE FUNCTION {head} LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN n > 10; END $$")
        sql(a, f"GRANT EXECUTE ON FUNCTION {head.split(' RETURNS')[0]} TO clerk")
    sql(a, "INSERT INTO calls VALUES ('A', 7, 'B', 20), ('A', 8, 'C', 5)")
    sql(connect(sites["B"]), "INSERT INTO closures VALUES ('B', 1)")
    clerk = connect(sites["A"], user="clerk", password="only-the-view")
    assert attempt(clerk, "SELECT teu FROM calls WHERE port = 'A'") == "42501"
    query = "SELECT berth FROM affected WHERE port = 'A' AND {}".format
    assert (control := attempt(clerk, query("teu > 10"))) == [(1,)], control
    wrong = {it: got for it, expected in CASES.items() if (got := attempt(clerk, query(it))) != expected}
    assert not any("saw 5" in it for it in clerk.notices), clerk.notices
    assert sql(a, "SELECT is_called FROM kept") == [(False,)]
    assert sql(a, "SELECT teu FROM notes WHERE port = 'A'") == []
verdict(bool(wrong), f"conditions with another outcome: {wrong}")
