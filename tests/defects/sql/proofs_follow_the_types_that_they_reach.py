"""A migration that changes a type is refused a constraint that the change could give another meaning, and gets any other.

Class: wrong
Promise: docs/migrations.md: "A constraint is made only if it holds at every owner".
Right outcome: each migration has the answer that is listed beside it.
"""

from defaults import attempt, cluster, connect, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
SCHEMA = """
CREATE TYPE stage# AS ENUM ('open', 'new'); CREATE TYPE pair# AS (a int, b int); CREATE DOMAIN size# AS int;
CREATE DOMAIN amount# AS numeric(9, 0);
CREATE TABLE t# (port text, id int, stage stage#, pair pair#, size# size#, price numeric, PRIMARY KEY (port, id))
"""
ROWS = "INSERT INTO t# VALUES ('B', 1, 'open', (1, 2), 1, 0.4), ('B', 2, 'new', (1, 3), 2, 0.3)"
SWAP = "ALTER TYPE pair# RENAME ATTRIBUTE a TO c; ALTER TYPE pair# RENAME ATTRIBUTE b TO a"
RENAME = "ALTER TYPE stage# RENAME VALUE 'new' TO 'fresh'"
MADE, REFUSED = -1, "0A000"
MIGRATIONS = {
    f"{SWAP}; ALTER TABLE t# ADD CHECK ((pair).a = 1)": REFUSED,
    f"{RENAME}; ALTER TABLE t# ADD CHECK (stage::text <> 'fresh')": REFUSED,
    f"{RENAME}; ALTER TABLE t# ADD CHECK (stage <> 'fresh' OR id = 2)": REFUSED,
    "DROP DOMAIN amount#; CREATE DOMAIN amount# AS numeric(9, 1); ALTER TABLE t# ADD CHECK (price::amount# = 0)": REFUSED,
    f"{RENAME}; ALTER TABLE t# ALTER stage SET NOT NULL, ADD CHECK (id > 0), ADD UNIQUE (port, stage)": MADE,
    f"ALTER TABLE t# ADD CHECK (stage <> 'new' OR id = 2); {RENAME}": MADE,
    "ALTER TYPE stage# ADD VALUE 'shut'; ALTER TABLE t# ADD CHECK (stage <> 'open' OR id = 1)": MADE,
    "ALTER TYPE stage# ADD VALUE 'shut'; CREATE UNIQUE INDEX ON t# (port) WHERE stage = 'open'": MADE,
    "CREATE TYPE deck# AS ENUM ('upper', 'lower'); ALTER TABLE t# ADD deck deck# DEFAULT 'upper' CHECK (deck <> 'lower')": MADE,
    "ALTER DOMAIN size# ADD CHECK (VALUE > 0); ALTER DOMAIN size# ADD CHECK (VALUE < 9); ALTER DOMAIN size# SET NOT NULL": MADE,
    "ALTER DOMAIN size# ADD CHECK (VALUE > 1)": "23514",
}

with cluster(TOML, "--memory", "256") as (folder, sites):
    admin, owner, wrong = connect(sites["A"]), connect(sites["B"]), {}
    for number, (migration, expected) in enumerate(MIGRATIONS.items()):
        sql(admin, SCHEMA.replace("#", str(number)))
        sql(owner, ROWS.replace("#", str(number)))
        if (answer := attempt(admin, migration.replace("#", str(number)))) != expected:
            wrong[migration] = answer
verdict(bool(wrong), f"other answers than those listed: {wrong}")
