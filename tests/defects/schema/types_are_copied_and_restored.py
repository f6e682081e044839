"""Enums, domains and composite types reach copies, and go through COPY, the feed, a backup, a dump and a lost port's last writes.

Promise: docs/types.md. They used to be refused.
"""

import io
import subprocess

from _limits import becomes, must, patiently
from _lost import RETIRE, UNACCEPTED, lost_after
from defaults import attempt, cluster, connect, sql, verdict

TYPES = """CREATE SCHEMA yard; CREATE TYPE yard."Stage" AS ENUM ('held', 'loaded');
CREATE FUNCTION is_small(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 < 10';
CREATE DOMAIN teu AS int NOT NULL DEFAULT 1 CHECK (is_small(VALUE));
CREATE DOMAIN bay AS int CHECK (VALUE > 0);
CREATE TYPE a_spot AS (bay bay, at yard."Stage"); COMMENT ON TYPE a_spot IS 'where it is';"""
TABLE = """CREATE TABLE boxes (port text, id int, at yard."Stage" DEFAULT 'held', size teu, spots a_spot[], PRIMARY KEY (port, id));
CREATE INDEX ON boxes (port, at) WHERE at <> 'held';
CREATE FUNCTION first_spot(b boxes, unused teu) RETURNS a_spot LANGUAGE sql AS 'SELECT b.spots[1]'"""
CHANGES = """ALTER TYPE yard."Stage" ADD VALUE 'paid' BEFORE 'loaded'; ALTER TYPE yard."Stage" RENAME VALUE 'held' TO 'asked';
ALTER DOMAIN teu ADD CONSTRAINT odd CHECK (VALUE % 2 = 1) NOT VALID"""
ROWS = "SELECT at::text, size, first_spot(b, 1)::text FROM boxes b WHERE port = 'A' ORDER BY b.at, id"
WANTED = [("asked", 2, "(2,asked)"), ("paid", 1, None), ("loaded", 1, None)]
TWO = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[copies.boxes]\nA = ["B"]\n'
wrong = []


def expect(what, got, wanted):
    if got != wanted:
        wrong.append(f"{what}: {got}")


def code(connection, text):
    return str(attempt(connection, text))[:5]


with cluster(TWO) as (folder, sites):
    sql(a := connect(sites["A"]), TYPES + TABLE)
    a.cursor().copy_expert("COPY boxes FROM STDIN", io.StringIO('A\t1\tloaded\t1\t\\N\nA\t2\theld\t2\t{"(2,held)"}\n'))
    sql(b := connect(sites["B"]), "INSERT INTO boxes (port, id, size) VALUES ('B', 1, 7)")
    expect("another port's row", code(a, "ALTER DOMAIN teu ADD CHECK (VALUE < 5)"), "23514")
    sql(b, CHANGES)
    sql(a, "INSERT INTO boxes VALUES ('A', 3, 'paid')")
    expect("copy", becomes(lambda: attempt(b, ROWS) == WANTED, 20), True)
    feed = "SELECT new_row ->> 'at' FROM tidemark.changes('boxes', 'A', 0, 9) ORDER BY seq"
    expect("feed", attempt(a, feed), [("loaded",), ("asked",), ("paid",)])
    a.cursor().copy_expert(
        "COPY (SELECT port, id + 9, at, 1, spots FROM boxes WHERE (port, id) = ('A', 3)) TO STDOUT BINARY", data := io.BytesIO()
    )
    sql(a, "BEGIN")
    a.cursor().copy_expert("COPY boxes FROM STDIN BINARY", io.BytesIO(data.getvalue()))
    expect("binary", sql(a, "SELECT at::text FROM boxes WHERE (port, id) = ('A', 12)"), [("paid",)])
    sql(a, "ROLLBACK")
    must(folder, "backup", f"{folder}/saved")
    subprocess.run(["pg_dump", "--no-owner", "-f", f"{folder}/dump.sql", sites["B"]["dsn"]], check=True)
    for command, source, *options in ("restore", "saved"), ("import", "dump.sql", "--home", "A"):
        with cluster(TWO) as (new_folder, new_sites):
            must(new_folder, command, f"{folder}/{source}", *options)
            expect(command, attempt(new := connect(new_sites["A"]), ROWS), WANTED)
            expect(f"check after {command}", code(new, "INSERT INTO boxes VALUES ('A', 4, 'paid', 2)"), "23514")
            expect(
                f"default after {command}",
                attempt(new, "INSERT INTO boxes VALUES ('A', 4) RETURNING at::text, size"),
                [("asked", 1)],
            )
            expect(f"comment after {command}", sql(new, "SELECT obj_description('a_spot'::regtype)"), [("where it is",)])

ANEW = f"""SET LOCAL tidemark.scope = 'all'; DROP TABLE bookings; {TYPES}
CREATE TABLE bookings (port text, at yard."Stage", size teu, spot a_spot, PRIMARY KEY (port, at))"""
WRITES = "INSERT INTO bookings VALUES ('B', 'held')", "UPDATE bookings SET at = 'loaded', spot = (3, 'held') WHERE port = 'B'"
with lost_after(*WRITES, before=ANEW) as (folder, sites, url):
    must(folder, *RETIRE, "--backup", url)
    last = patiently(sites["A"], f"{UNACCEPTED}SELECT b::text FROM bookings b WHERE port = 'B'")
    expect("last writes", last, [('(B,loaded,1,"(3,held)")',)])
verdict(bool(wrong), f"these differ: {wrong}")
