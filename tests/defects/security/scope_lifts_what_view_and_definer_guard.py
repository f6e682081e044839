"""A role that has only a view, or only a definer function, gets round them by SET tidemark.scope = 'own'.

Class: security (two documented rules contradict each other)
Promise: docs/roles.md: a terminal "may book, and do nothing else"; docs/plans.md: nothing shows a view's reader "a row that it hides".
docs/scope.md says that "a scope is no privilege", and also that a function or a view runs under its caller's scope.
Cause: `enter_scope` (crates/sql/src/run/reach.rs:58). Only constraints run `unscoped`, so NOT EXISTS in a view or a definer misses other ports' rows.
Right outcome: no row and no booking, or an error. The control is the same session before its SET.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE embargoes (port text, customer int, PRIMARY KEY (port, customer));
CREATE TABLE bookings (port text, id int, customer int, PRIMARY KEY (port, id));
INSERT INTO bookings VALUES ('A', 1, 7);
CREATE VIEW open_bookings AS SELECT * FROM bookings WHERE port = 'A' AND customer NOT IN (SELECT customer FROM embargoes);
CREATE FUNCTION book(who int) RETURNS int SECURITY DEFINER LANGUAGE sql AS
  $$ INSERT INTO bookings SELECT 'A', 2, who WHERE NOT EXISTS (SELECT FROM embargoes WHERE customer = who) RETURNING id $$;
CREATE USER till PASSWORD 'clients-pw-2'; GRANT SELECT ON open_bookings TO till; GRANT EXECUTE ON FUNCTION book TO till"""

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.embargoes]\nB = ["A"]\n') as (_, sites):
    a = connect(sites["A"])
    sql(a, SCHEMA)
    sql(connect(sites["B"]), "INSERT INTO embargoes VALUES ('B', 7)")
    till = connect(sites["A"], user="till", password="clients-pw-2")
    sql(till, "SET tidemark.max_lag = 0")

    def answers():
        return attempt(till, "SELECT id FROM open_bookings"), attempt(till, "SELECT book(7)")

    if (control := answers()) != ([], [(None,)]):
        not_staged(f"the control gave {control}")
    sql(till, "SET tidemark.scope = 'own'")
    shown, booked = answers()

    def through(query):
        sql(a, f"DROP VIEW IF EXISTS v; CREATE VIEW v AS {query}; GRANT SELECT ON v TO till")
        return attempt(till, "SELECT count(*) FROM v")

    guards = [
        through("SELECT * FROM open_bookings"),
        through("SELECT id FROM bookings b LEFT JOIN embargoes e USING (customer) WHERE b.port = 'A' AND e.port IS NULL"),
        through("SELECT customer FROM bookings WHERE port = 'A' EXCEPT SELECT customer FROM embargoes"),
    ]
    plain = [
        through("SELECT id FROM bookings WHERE customer = 7"),
        through("SELECT port, count(*) FROM bookings JOIN (SELECT * FROM bookings) b USING (port, id) GROUP BY port"),
        through("SELECT id FROM bookings WHERE port = 'A' AND customer NOT IN (SELECT customer FROM embargoes WHERE port = 'A')"),
    ]
    sql(a, "ALTER ROLE till SET tidemark.scope = 'own'")
    till = connect(sites["A"], user="till", password="clients-pw-2")
    assigned = answers()
found = [shown, booked, *guards], plain, assigned
verdict(
    found != (["42501"] * 5, [[(1,)]] * 3, ([(1,)], [(2,)])),
    f"guards, plain views, and guards under the role's own scope gave {found}",
)
