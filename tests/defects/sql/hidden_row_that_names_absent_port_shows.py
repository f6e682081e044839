"""A role that may read only a view can learn the values of a hidden row, if that row names a port whose rows the site does not hold.

Class: security
Promise: docs/plans.md: "no error or function can show its reader a row that it hides".
Cause: journal/bugs/hidden_row_that_names_absent_port_shows.md.
Right outcome: no error quotes the hidden value, and no outcome depends on it.
"""

import psycopg2
from _takeover import patiently
from defaults import attempt, cluster, connect, sql, verdict

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[report_copies.reported]\nB = ["A"]\n') as (_, sites):
    sql(
        a := connect(sites["A"]),
        """CREATE TABLE calls (port text, voyage int, destination text, ref text, PRIMARY KEY (port, voyage));
        CREATE TABLE closures (port text PRIMARY KEY) WITH (tidemark.owner_column = port);
        CREATE VIEW open AS SELECT * FROM calls c WHERE NOT EXISTS (SELECT FROM closures x WHERE x.port = c.destination);
        CREATE FUNCTION tells(t text) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', t; RETURN false; END $$""",
    )
    sql(a, "CREATE ROLE clerk LOGIN PASSWORD 'only-the-view'")
    sql(a, "GRANT SELECT ON open TO clerk")
    sql(a, "INSERT INTO calls VALUES ('A', 7, 'A', '17'), ('A', 8, 'B', 'SECRET')")
    sql(connect(sites["B"]), "INSERT INTO closures VALUES ('B')")
    clerk = connect(sites["A"], user="clerk", password="only-the-view")
    query = "SELECT voyage FROM open WHERE port = 'A' AND {}".format
    attempt(clerk, query("tells(ref)"))
    assert "SECRET" not in str(clerk.notices), "a function was shown the row"
    guesses = [attempt(clerk, query(f"ref LIKE '{it}%'")) for it in "ST"]
    try:
        said = str(sql(clerk, query("ref::int = 17 AND voyage + 0 = 7")))
    except psycopg2.Error as error:
        said = str(error).splitlines()[0]
    # A report copy is held, but refused to a transaction that writes.
    sql(
        a,
        """CREATE TABLE reported (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE TABLE notes (n int); GRANT INSERT ON notes TO clerk;
        CREATE VIEW clear AS SELECT * FROM calls c WHERE NOT EXISTS (SELECT FROM reported x WHERE x.port = c.destination);
        GRANT SELECT ON clear TO clerk""",
    )
    patiently(sites["B"], "INSERT INTO reported VALUES ('B')")
    patiently(sites["A"], "SET tidemark.max_lag = 0; TABLE reported")
    assert (shown := attempt(clerk, "SELECT voyage FROM clear WHERE port = 'A'")) == [(7,)], shown
    write = "INSERT INTO notes SELECT voyage FROM clear WHERE port = 'A' AND voyage = {}".format
    in_writes = [attempt(clerk, write(it)) for it in (8, 9)]
is_wrong = guesses[0] != guesses[1] or in_writes[0] != in_writes[1] or "SECRET" in said
verdict(is_wrong, f"a right and a wrong guess get {guesses}, in a write {in_writes}, and a cast gets: {said}")
