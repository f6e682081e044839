"""A few corners get an error that the manual does not give them. None has any effect, but a client that goes by the code is misled.

Class: promise
Promise: docs/triggers.md lists what `WHEN OTHERS` lets through, and `25006` is not among it. docs/counters.md: a counter that a
generated column uses gets `0A000`. docs/reports.md: a write to a temporary table gets `0A000` once its sequence has been renamed.
docs/tables.md: a change after which a CHECK "could not mean the same gets `0A000`".
Cause: a write in a read-only transaction stops the whole run. The others have not been traced.
Right outcome: the codes below.
"""

from defaults import attempt, cluster, connect, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA.B = 2\n[accepts_writes]\nA = ["B"]\n'
SCHEMA = """CREATE TABLE slots (port text, id int, teu int, PRIMARY KEY (port, id)); INSERT INTO slots VALUES ('A', 3, 0);
    CREATE TABLE rates (id int PRIMARY KEY, cents int, twice int GENERATED ALWAYS AS (cents * 2) STORED);
    CREATE TABLE notes (body varchar(9) CHECK (body <> 6::text)); CREATE SEQUENCE numbers;
    CREATE DOMAIN teu AS int; CREATE TABLE sizes (size teu); INSERT INTO sizes VALUES (2);
    ALTER DOMAIN teu ADD CHECK (VALUE > 5) NOT VALID"""


def first_error(site, *texts):
    connection = connect(site, options="-c tidemark.max_lag=0")
    return next((code for text in texts if isinstance(code := attempt(connection, text), str)), None)


with cluster(TOML) as (_, sites):
    a, b = sites["A"], sites["B"]
    sql(connect(a), SCHEMA)
    handled = (
        "DO $$ BEGIN UPDATE rates SET cents = 1; DELETE FROM slots WHERE port = 'A'; EXCEPTION WHEN OTHERS THEN NULL; END $$"
    )
    merge = """MERGE INTO slots USING (SELECT * FROM rates WHERE false) r ON slots.port = 'A' AND slots.id = r.id
        WHEN MATCHED THEN UPDATE SET teu = 1"""
    update = "UPDATE slots SET teu = 5 WHERE port = 'A' AND id = 1"
    staging = "CREATE TEMP TABLE staged (id int, drawn bigint DEFAULT nextval('numbers'))"
    cases = {
        "a handler of 25006": (first_error(a, "BEGIN READ ONLY", handled), [None]),
        "an ineligible counter": (
            first_error(b, "SET tidemark.counters = 'rates.cents'", "BEGIN", merge, update),
            [None, "0A000"],
        ),
        "a renamed sequence": (
            first_error(a, staging, "ALTER SEQUENCE numbers RENAME TO others", "INSERT INTO staged VALUES (1)"),
            [None, "0A000"],
        ),
        "a CHECK's implicit cast": (first_error(a, "ALTER TABLE notes ALTER body TYPE date USING NULL"), [None, "0A000"]),
        "an old value in a new table": (first_error(a, "CREATE TABLE copied AS SELECT size FROM sizes"), [None]),
        "an old value in a variable": (
            first_error(a, "DO $$ DECLARE n teu; BEGIN SELECT size INTO n FROM sizes; END $$"),
            [None],
        ),
    }
wrong = {name: seen for name, (seen, right) in cases.items() if seen not in right}
verdict(bool(wrong), f"these got other errors: {wrong}")
