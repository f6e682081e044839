"""Since 7040b768, an ordinary query on a view that joins gets 55T03 for a port that none of its rows names, even for an administrator.

Class: promise
Promise: C155 and C157, docs/scope.md: `x.port = c.destination` names "the destinations of the rows of `c` that pass their own conditions",
and "the condition may stand outside a view". d253b174 answers all of these.
Cause: `may_show_hidden_row` (crates/sql/src/compile/reach/witness.rs) drops each condition that is not `never_fails`, whatever the reader may
see. That takes in lower(), ILIKE, a cast to date, and the implicit cast of `teu > 10.5`.
Right outcome: B's closure, as without the view.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n[copies.closures]\nB = ["A"]\n'
QUERY = "SELECT c.*, x.berth FROM calls c JOIN closures x ON x.port = c.destination"
CONDITIONS = ["teu > 10.5", "lower(ship) = 'ada'", "ship ILIKE 'ada'", "due::date = '2027-01-01'"]

with cluster(CLUSTER) as (folder, sites):
    a = connect(sites["A"])
    sql(
        a,
        f"""CREATE TABLE calls (port text, voyage int, destination text, ship text, teu int, due timestamp, PRIMARY KEY (port, voyage));
        CREATE TABLE closures (port text, berth int, PRIMARY KEY (port, berth)); CREATE VIEW affected AS {QUERY}""",
    )
    sql(a, "INSERT INTO calls VALUES ('A', 7, 'B', 'Ada', 20, '2027-01-01'), ('A', 8, 'C', 'Bea', 5, '2027-01-02')")
    sql(connect(sites["B"]), "INSERT INTO closures VALUES ('B', 1)")
    control, seen = (
        [attempt(a, f"SELECT berth FROM {source} WHERE port = 'A' AND {it}") for it in CONDITIONS]
        for source in (f"({QUERY}) s", "affected")
    )
if control != [[(1,)]] * 4:
    not_staged(f"without the view: {control}")
verdict(seen != control, f"through the view: {dict(zip(CONDITIONS, seen, strict=True))}")
