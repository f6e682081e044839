"""`tidemark each` gives the two ports' halves of one transfer different references, although the statement draws one for both.

Class: wrong (3fdd116b's fix covers only UPDATE and DELETE)
Promise: docs/scope.md: it may not "share a volatile value between owners", and gets 0A000 with no effect.
Cause: `concerns_one_site` (crates/sql/src/run/parts.rs:121) takes any correlated query of an INSERT to serve one new row.
But one source row can make rows for several owners. Nor does anything look at `currval` in VALUES.
Right outcome: one reference, as in PostgreSQL, or 0A000. The control is the same statement sent to one site, for two owners that it writes.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[groups]\nG = ["A", "B"]\n[copies.moves]\nA = ["B"]\n[report_copies.ledger]\nB = ["A"]\n'
CASES = {
    "LATERAL": """INSERT INTO ledger SELECT side.port, k.ref, side.teu FROM moves m, LATERAL (SELECT m.port || '-' || nextval('refs') AS ref) k,
        LATERAL (VALUES (m.port, -m.teu), (m.destination, m.teu)) side (port, teu) WHERE m.port = 'A' AND m.destination = '{}'""",
    "VALUES": "INSERT INTO ledger VALUES ('A', nextval('refs'), -5), ('{}', currval('refs'), 5)",
}


def references():
    found = sql(a, "SET LOCAL tidemark.max_lag = 0; SELECT DISTINCT ref FROM ledger")
    tidemark(folder, "each", "DELETE FROM ledger", check=True)
    return found


with cluster(TOML) as (folder, sites):
    a, wrong = connect(sites["A"]), {}
    sql(a, "CREATE TABLE moves (port text, id int, destination text, teu int, PRIMARY KEY (port, id))")
    sql(a, "CREATE TABLE ledger (port text, ref text, teu int, PRIMARY KEY (port, ref)); CREATE SEQUENCE refs")
    sql(a, "INSERT INTO moves VALUES ('A', 1, 'B', 5), ('A', 2, 'G', 5)")
    for name, statement in CASES.items():
        sql(a, statement.format("G"))
        if len(control := references()) != 1:
            not_staged(f"the control of {name} gave {control}")
        tidemark(folder, "each", statement.format("B"))
        if len(found := references()) > 1:
            wrong[name] = found
verdict(bool(wrong), f"one transfer has two references: {wrong}")
