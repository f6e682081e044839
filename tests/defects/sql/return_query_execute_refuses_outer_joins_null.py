"""`RETURN QUERY EXECUTE` now gets 23502 for the NULL that an outer join gives in a column of a NOT NULL domain.

Class: promise. It worked for `RETURNS TABLE` until values were checked against the result's domains, and the written form still works.
Promise: "Enums, domains and composites mean what they do in PG". The fix says that a value is checked "unless its column has that
domain already".
Cause: `return_executed` (crates/sql/src/compile/step/late.rs) now gives its places the results' modifiers, and `take_row`
(run/dynamic.rs) checks each value, whatever domain its column has.
Right outcome: PostgreSQL 15 gives (1, 40) and (2, NULL).
The control is the same query without EXECUTE.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE DOMAIN teu AS integer NOT NULL CHECK (VALUE > 0);
CREATE TABLE voyages (id int PRIMARY KEY); INSERT INTO voyages VALUES (1), (2);
CREATE TABLE bookings (voyage int PRIMARY KEY, size teu); INSERT INTO bookings VALUES (1, 40)"""
QUERY = "SELECT v.id, b.size FROM voyages v LEFT JOIN bookings b ON b.voyage = v.id ORDER BY 1"


def report(query):
    head = "CREATE OR REPLACE FUNCTION report() RETURNS TABLE (number int, booked teu) LANGUAGE plpgsql"
    sql(connection, f"{head} AS $$ BEGIN RETURN QUERY {query}; END $$")
    return attempt(connection, "SELECT * FROM report()")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    if (control := report(QUERY)) != [(1, 40), (2, None)]:
        not_staged(f"the control gave {control}")
    seen = report(f"EXECUTE '{QUERY}'")
    verdict(seen != control, f"the written query gave {control}, and the executed one {seen}")
