"""A generated column is computed at its row's owner, and goes through COPY, `load`, a backup, a dump and a lost port's last writes.

Promise: docs/tables.md, "Generated columns". They used to be refused.
"""

import io
import pathlib
import subprocess

import psycopg2
from _limits import must, patiently
from _lost import RETIRE, UNACCEPTED, lost_after
from defaults import attempt, cluster, connect, sql, verdict

FEE = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * {}'"
TABLE = "CREATE TABLE fares (port text, id int, price int GENERATED ALWAYS AS (fee(teu)) STORED, teu int, PRIMARY KEY (port, id))"
PRICES = "SELECT price FROM fares ORDER BY id"
wrong = []


def expect(what, got, wanted):
    if got != wanted:
        wrong.append(f"{what}: {got}")


def copy(connection, text, data=""):
    try:
        connection.cursor().copy_expert(text, file := io.StringIO(data))
    except psycopg2.Error as error:
        return error.pgcode
    return file.getvalue()


with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(a := connect(sites["A"]), f"{FEE.format(10)}; {TABLE}")
    copy(a, "COPY fares FROM STDIN", "A\t1\t1\n")
    expect("COPY TO", copy(a, "COPY fares TO STDOUT"), "A\t1\t1\n")
    expect("listed in COPY TO", copy(a, "COPY fares (price) TO STDOUT"), "42P10")
    expect("listed in COPY FROM", copy(a, "COPY fares (port, id, price) FROM STDIN", "A\t9\t1\n"), "42P10")
    sql(a, FEE.format(100))
    (file := pathlib.Path(folder, "fares.csv")).write_text("A,2,2\n")
    must(folder, "load", "fares", file)
    expect("loaded", sql(a, PRICES), [(10,), (200,)])
    must(folder, "backup", f"{folder}/saved")
    subprocess.run(["pg_dump", "--no-owner", "-f", f"{folder}/dump.sql", sites["A"]["dsn"]], check=True)
    # As in PostgreSQL, a dump has no generated values.
    for command, source, first in ("restore", "saved", 10), ("import", "dump.sql", 100):
        with cluster("[sites]\nA = 1\n") as (new_folder, new_sites):
            must(new_folder, command, f"{folder}/{source}")
            sql(new := connect(new_sites["A"]), "INSERT INTO fares (port, id, teu) VALUES ('A', 3, 3)")
            expect(command, attempt(new, PRICES), [(first,), (200,), (300,)])

ANEW = """SET LOCAL tidemark.scope = 'all'; DROP TABLE bookings;
CREATE TABLE bookings (port text, id int, n int, twice int GENERATED ALWAYS AS (n * 2) STORED, PRIMARY KEY (port, id))"""
WRITES = "INSERT INTO bookings VALUES ('B', 1, 1)", "UPDATE bookings SET n = 3 WHERE port = 'B'"
with lost_after(*WRITES, before=ANEW) as (folder, sites, url):
    must(folder, *RETIRE, "--backup", url)
    expect("last writes", patiently(sites["A"], f"{UNACCEPTED}SELECT twice FROM bookings WHERE port = 'B'"), [(6,)])
verdict(bool(wrong), f"these differ: {wrong}")
