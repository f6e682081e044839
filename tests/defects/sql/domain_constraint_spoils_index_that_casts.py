"""After a domain gains a constraint, an index that casts to it keeps the entries of deleted rows, and queries get rows that do not match.

Class: wrong
Promise: docs/sql.md: "A statement that succeeds has the rows and effects that it has in PostgreSQL 15".
Cause: an entry is computed again to be deleted, and the cast now fails. crates/sql/src/ddl/indexed_types.rs let the change pass.
Right outcome: the change gets `0A000`, or the answers are right. An index on a plain column of the domain is no obstacle.
"""

from defaults import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE SCHEMA s{0}; SET search_path = s{0}; CREATE DOMAIN size AS int; CREATE DOMAIN load AS size;
    CREATE FUNCTION sized(v int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE s s{0}.size := v; BEGIN RETURN s; END';
    CREATE TABLE slots (id int PRIMARY KEY, teu int, spare size); CREATE INDEX ON slots (({1})); INSERT INTO slots VALUES (1, -1, 1)"""
KEYS = ["teu::size", "teu::load", "(ARRAY[teu]::size[])[1]", "sized(teu)", "teu + 0 * spare"]
LATER = "DELETE FROM slots; INSERT INTO slots VALUES (1, 5, 1); ALTER DOMAIN size DROP CONSTRAINT IF EXISTS positive"

with cluster("[sites]\nA = 1\n") as (_, sites):
    a, seen = connect(sites["A"]), {}
    for number, key in enumerate(KEYS):
        sql(a, SCHEMA.format(number, key))
        added = attempt(a, "ALTER DOMAIN size ADD CONSTRAINT positive CHECK (VALUE > 0)")
        sql(a, LATER)
        seen[key] = added, sql(a, f"SELECT id FROM slots WHERE {key} = -1")
verdict(any(rows for _, rows in seen.values()) or seen[KEYS[-1]][0] != -1, seen)
