"""RETURNING needs SELECT exactly if it reads a column of the written row.

Class: security
Promise: docs/roles.md: "Statements need what they need in PostgreSQL."
Cause: any RETURNING demanded SELECT. This holds the narrower rule to each way of reading the row.
Right outcome: a list that reads the row gets `42501`, and any other is answered.
"""

from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """
CREATE TABLE scans (id serial PRIMARY KEY, box text DEFAULT 'secret');
CREATE TABLE gates (name text);
INSERT INTO gates VALUES ('north');
CREATE USER gate PASSWORD 'a long secret';
GRANT INSERT, UPDATE, DELETE ON scans TO gate;
GRANT USAGE ON SEQUENCE scans_id_seq TO gate;
GRANT SELECT ON gates TO gate;
"""
WRITES = [
    "INSERT INTO scans DEFAULT VALUES",
    "UPDATE scans SET box = 'other'",
    "DELETE FROM scans",
]
READING = ["*", "scans.*", "box", "scans", "to_json(scans)", "_version", "(SELECT box)", "(SELECT max(name || box) FROM gates)"]
BLIND = ["1", "now() IS NULL", "(SELECT max(name) FROM gates)"]

with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    gate, wrong = connect(sites["A"], user="gate", password="a long secret"), {}
    for write in WRITES:
        for output in READING + BLIND:
            answer = attempt(gate, text := f"{write} RETURNING {output}")
            if answer != "42501" if output in READING else isinstance(answer, str):
                wrong[text] = answer
verdict(bool(wrong), f"these got the wrong answer: {wrong}")
