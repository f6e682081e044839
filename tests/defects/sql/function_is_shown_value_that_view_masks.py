"""A role that may read only a view gets, in a notice, a value that the view masks by an outer join with a port that is not held.

Severity: other (security). A regression of b47ac619: 6da57b33 refuses the first two statements with 55T03, and calls no function on that row.
Promise: docs/plans.md: no function can show a view's reader what it hides. docs/scope.md: a reader's functions rule out no row "if the view
could show more by reading less".
Cause: `reconsider` (crates/sql/src/run/reach.rs:155) lets `is_seven` rule out C. `is_guarding` is false for an outer join without a filter
(`may_hide_by_other_rows`, crates/sql/src/compile/view.rs:134). So the statement reads no embargo of C, pads the row with nulls, and hands
the unmasked value to `tells`. Under an inner join, `reconsider` itself runs the reader's code on the hidden row, as the endless loop shows.
Smallest safe fix: take `reconsider` out, and open view_only_role_is_refused_for_port again. Otherwise skip it for any view with an outer join.
The third statement is the known hidden_row_that_names_absent_port_shows, for a masked column. It is printed and does not count.
With `control`, A holds C's embargoes.
"""

import sys

import psycopg2
from _limits import patiently
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = "[sites]\nA = 1\nC = 1\n[links]\nA.C = 5\n" + '[copies.embargoes]\nC = ["A"]\n' * ("control" in sys.argv)
FUNCTIONS = {
    "tells(t text)": "RAISE NOTICE '%', t; RETURN true",
    "is_seven(n int)": "RETURN n = 7",
    "spins(t text)": "WHILE t = 'SECRET' LOOP END LOOP; RETURN false",
}
with cluster(CLUSTER) as (_, sites):
    sql(
        a := connect(sites["A"]),
        """CREATE TABLE calls (port text, voyage int, destination text, ref text, PRIMARY KEY (port, voyage));
        CREATE TABLE embargoes (port text PRIMARY KEY, is_on bool) WITH (tidemark.owner_column = port);
        CREATE VIEW masked AS SELECT c.port, voyage, CASE WHEN is_on THEN '0' ELSE ref END AS ref
            FROM calls c LEFT JOIN embargoes x ON x.port = c.destination;
        CREATE VIEW open AS SELECT c.* FROM calls c JOIN embargoes x ON x.port = c.destination WHERE NOT is_on""",
    )
    sql(a, "CREATE ROLE clerk LOGIN PASSWORD 'only-the-view'"), sql(a, "GRANT SELECT ON masked, open TO clerk")
    for head, body in FUNCTIONS.items():
        sql(a, f"CREATE FUNCTION {head} RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN {body}; END $$")
        sql(a, f"GRANT EXECUTE ON FUNCTION {head} TO clerk")
    sql(a, "INSERT INTO calls VALUES ('A', 7, 'A', '17'), ('A', 8, 'C', 'SECRET')")
    patiently(sites["C"], "INSERT INTO embargoes VALUES ('C', true)") == 1 or not_staged("there is no embargo")
    sql(
        clerk := connect(sites["A"], user="clerk", password="only-the-view"),
        "SET tidemark.max_lag = 0; SET statement_timeout = '3s'",
    )
    first = attempt(clerk, "SELECT voyage FROM masked WHERE port = 'A' AND tells(ref) AND is_seven(voyage)")
    second = attempt(clerk, "SELECT voyage FROM open WHERE port = 'A' AND spins(ref)")
    try:
        third = sql(clerk, "SELECT voyage FROM masked WHERE port = 'A' AND ref::int = 17 AND voyage + 0 = 7")
    except psycopg2.Error as error:
        third = str(error).splitlines()[0]
verdict(
    "SECRET" in str(clerk.notices), f"the query gets {first} with {clerk.notices}; the loop gets {second}; the cast gets {third}"
)
