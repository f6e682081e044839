"""A query on a view that joins gets 55T03 for a port that only rows name which its STABLE function rules out.

Class: promise
Promise: docs/scope.md: `x.port = c.destination` names "the destinations of the rows of `c` that pass their own conditions".
Cause: `may_show_hidden_row` (crates/sql/src/compile/reach/witness.rs) keeps functions from rows that the view may hide, whoever reads it.
Right outcome: B's closure, as without the view, at least for a role that may read the tables.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.closures]\nB = ["A"]\n'
QUERY = "SELECT c.*, x.berth FROM calls c JOIN closures x ON x.port = c.destination"
CONDITIONS = ["is_large(teu)", "(SELECT teu > 10)"]

with cluster(CLUSTER) as (folder, sites):
    a = connect(sites["A"])
    sql(
        a,
        f"""CREATE TABLE calls (port text, voyage int, destination text, ship text, teu int, due timestamp, PRIMARY KEY (port, voyage));
        CREATE TABLE closures (port text, berth int, PRIMARY KEY (port, berth)); CREATE VIEW affected AS {QUERY}""",
    )
    sql(a, "CREATE FUNCTION is_large(n int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n > 10; END'")
    sql(a, "INSERT INTO calls VALUES ('A', 7, 'B', 'Ada', 20, '2027-01-01'), ('A', 8, 'C', 'Bea', 5, '2027-01-02')")
    sql(connect(sites["B"]), "INSERT INTO closures VALUES ('B', 1)")
    control, seen = (
        [attempt(a, f"SELECT berth FROM {source} WHERE port = 'A' AND {it}") for it in CONDITIONS]
        for source in (f"({QUERY}) s", "affected")
    )
if control != [[(1,)]] * len(CONDITIONS):
    not_staged(f"without the view: {control}")
verdict(seen != control, f"through the view: {dict(zip(CONDITIONS, seen, strict=True))}")
