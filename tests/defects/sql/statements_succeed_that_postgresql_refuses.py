"""A few statements succeed, and do the obvious, although PostgreSQL 15 refuses them. A program that has one cannot move out.

Class: promise
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: each is a limit of PostgreSQL's that Tidemark does not have, and does not imitate.
Right outcome: PostgreSQL's errors, or a sentence in the manual for each that is worth keeping.
"""

from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TYPE stage AS ENUM ('held'); CREATE DOMAIN step AS stage;
    CREATE TABLE slots (id int PRIMARY KEY, teu int); CREATE VIEW sizes AS SELECT teu FROM slots;
    CREATE PROCEDURE rest(seconds int) LANGUAGE plpgsql AS 'BEGIN END'"""
CASES = {
    "ALTER TABLE slots ALTER teu TYPE int": "0A000",
    "CALL rest((SELECT 1))": "0A000",
    "SELECT 'held'::step = 'held'::stage": "42883",
}

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    wrong = {text: seen for text, code in CASES.items() if (seen := attempt(a, text)) != code}
verdict(bool(wrong), f"these differ: {wrong}")
