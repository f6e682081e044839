"""Any role gets a value past a domain's CHECK by `SET tidemark.scope = 'own'`, if the check's function reads other ports' rows.
The row is stored.

Class: security. An application that runs under `'own'`, as the manual advises, stores such rows without meaning to.
Promise: docs/scope.md, "What no scope narrows": "Constraints and cascades look at every owner that they concern. A function in
a CHECK runs under `'all'`", and "A role cannot lift a guard that way". Domains mean what they do in PostgreSQL.
Cause: `Machine::check` (crates/sql/src/run/constraints.rs) runs a table's checks `unscoped`. A domain's are compiled into the
expression of the value (`violations`, compile/user_type.rs), which runs under the session's scope and is no guard.
Right outcome: 23514, or 42501, and no row.
The controls are the same insert under `'all'`, and the same function in a table's CHECK under `'own'`.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE embargoes (port text, cargo text, PRIMARY KEY (port, cargo));
CREATE FUNCTION is_allowed(wanted text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT NOT EXISTS (SELECT FROM embargoes WHERE cargo = wanted)';
CREATE DOMAIN lawful AS text CHECK (is_allowed(VALUE));
CREATE TABLE bookings (port text, id integer, cargo lawful, PRIMARY KEY (port, id));
CREATE TABLE checked (port text, id integer, cargo text CHECK (is_allowed(cargo)), PRIMARY KEY (port, id));
CREATE USER till PASSWORD 'a long secret';
GRANT SELECT ON embargoes TO till;
GRANT INSERT ON bookings, checked TO till"""

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[copies.embargoes]\nA = ["B"]\nB = ["A"]\n', "--memory", "256") as (
    folder,
    sites,
):
    admin = connect(sites["A"])
    sql(admin, SCHEMA)
    sql(connect(sites["B"]), "INSERT INTO embargoes VALUES ('B', 'arms')")
    till = connect(sites["A"], user="till", password="a long secret")
    controls = [attempt(till, "INSERT INTO bookings VALUES ('A', 1, 'arms')")]
    sql(till, "SET tidemark.scope = 'own'")
    controls.append(attempt(till, "INSERT INTO checked VALUES ('A', 1, 'arms')"))
    if controls != ["23514", "23514"]:
        not_staged(f"the controls gave {controls}")
    answer = attempt(till, "INSERT INTO bookings VALUES ('A', 2, 'arms')")
    stored = sql(admin, "SELECT id, cargo, is_allowed(cargo) FROM bookings WHERE port = 'A'")
    verdict(bool(stored), f"the insert gave {answer}, and the bookings, each with what its check says of it, are {stored}")
