"""A loop over no rows, or a `SELECT INTO` a record that finds none, gets `23502` if the query has a column of a NOT NULL domain.

Class: wrong
Promise: docs/types.md: "Enums, domains and composite types mean what they do in PostgreSQL 15."
Cause: a record's fields were assigned as variables of the columns' types are, with their domains' checks.
Right outcome: a record takes any row, and NULLs for none. An assignment to its field is still checked.
"""

from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE DOMAIN teu AS int NOT NULL; CREATE TABLE slots (id int, size teu); INSERT INTO slots VALUES (1, 2);
    ALTER DOMAIN teu ADD CHECK (VALUE > 5) NOT VALID"""
CASES = {
    "SELECT size INTO r FROM slots WHERE id = 2": -1,
    "UPDATE slots SET id = 3 WHERE id = 2 RETURNING size INTO r": -1,
    "FOR r IN SELECT size FROM slots WHERE id = 2 LOOP END LOOP": -1,
    "FOR r IN SELECT b.size FROM slots a LEFT JOIN slots b ON false LOOP END LOOP": -1,
    "SELECT size INTO r FROM slots; ASSERT r.size = 2": -1,
    "SELECT size INTO r FROM slots; r.size := NULL": "23502",
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    seen = {steps: attempt(a, f"DO $$ DECLARE r record; BEGIN {steps}; END $$") for steps in CASES}
wrong = {steps: code for steps, code in seen.items() if code != CASES[steps]}
verdict(bool(wrong), f"these differ: {wrong}")
