"""Three errors of PostgreSQL's are missing. No row breaks a domain, but a function with a handler gives other rows.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: `RETURN QUERY` takes a base type for its domain, and a constant is fitted to its column only when a row reaches it.
Right outcome: PostgreSQL's errors.
"""

from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE DOMAIN flag AS boolean NOT NULL; CREATE TYPE door AS (is_open flag, bay int);
    CREATE TABLE slots (code varchar(2), door door);
    CREATE FUNCTION flags() RETURNS SETOF flag LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT false; END $$"""
CASES = {
    "SELECT * FROM flags()": "42804",
    "UPDATE slots SET door = '(,1)'": "23502",
    "INSERT INTO slots (code) SELECT left(jsonb_pretty('[1, 2]'), 9) FROM generate_series(2, 1)": "22001",
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    wrong = {text: seen for text, code in CASES.items() if (seen := attempt(a, text)) not in (code, "0A000")}
verdict(bool(wrong), f"these differ: {wrong}")
