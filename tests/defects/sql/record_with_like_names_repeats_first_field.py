"""If two columns of a `record` have one name, as `sum(a), sum(b)` have, RETURN, RETURN NEXT and `:=` give both the first one's value.

Class: wrong. It is silent, and the wrong value can be stored.
Promise: "A statement that succeeds has PG's rows and effects."
Cause: `assign_row` (crates/sql/src/compile/step/mod.rs) takes a record apart by writing `record.name` for each of its `field_names`,
and each such name finds the first field that has it.
Right outcome: PostgreSQL 15 gives (30, 7000) each time.
The control gives the columns names of their own.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """CREATE TABLE bookings (id int PRIMARY KEY, teu int, price int);
INSERT INTO bookings VALUES (1, 10, 3000), (2, 20, 4000);
CREATE TYPE total AS (teu bigint, price bigint)"""
FORMS = [
    ("total", "SELECT {} INTO r FROM bookings; RETURN r"),
    ("SETOF total", "FOR r IN SELECT {} FROM bookings LOOP RETURN NEXT r; END LOOP"),
    ("SETOF total", "FOR r IN EXECUTE 'SELECT {} FROM bookings' LOOP RETURN NEXT r; END LOOP"),
    ("total", "SELECT {} INTO r FROM bookings; t := r; RETURN t"),
]


def totals(columns):
    for result, body in FORMS:
        sql(connection, "DROP FUNCTION IF EXISTS totals")
        block = f"DECLARE r record; t total; BEGIN {body.format(columns)}; END"
        sql(connection, f"CREATE FUNCTION totals() RETURNS {result} LANGUAGE plpgsql AS $$ {block} $$")
        yield attempt(connection, "SELECT * FROM totals()")


with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection = connect(sites["A"])
    sql(connection, SCHEMA)
    wanted = [[(30, 7000)]] * len(FORMS)
    if (control := list(totals("sum(teu) AS a, sum(price) AS b"))) != wanted:
        not_staged(f"the control gave {control}")
    seen = list(totals("sum(teu), sum(price)"))
    verdict(seen != wanted, f"the totals are (30, 7000), and the functions gave {seen}")
