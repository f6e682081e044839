"""`restore --table` and `retire` read values by types that have changed since they were saved, or by none at all.

Class: wrong
Promise: docs/continuous-backups.md, "Restoring one table", and docs/lost-port.md, "If the command refuses".
Cause: the commands knew a column's type only by its name.
Right outcome: the values are those that were saved. `retire` refuses while a label has another meaning or a row breaks a
domain, and minds neither a new label nor a check that has only ceased to hold.
"""

import time

from _continuous import is_saved, position, store
from _limits import must, patiently, said
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

SITES = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n"
SCHEMA = """CREATE TYPE stage AS ENUM ('held', 'booked'); CREATE TYPE spot AS (bay integer, note text); CREATE TYPE leg AS (stage stage);
CREATE DOMAIN count AS integer; CREATE DOMAIN teu AS count; CREATE DOMAIN flag AS boolean;
CREATE TABLE bookings (port text, id integer, legs leg[], teu teu, flags flag[], due timestamptz CHECK (due > now()),
    PRIMARY KEY (port, id));
CREATE TABLE stowed (id integer PRIMARY KEY, stage stage, spot spot, spots spot[], flags flag[], scan text)"""
wrong = []


def expect(what, seen, wanted):
    if seen != wanted:
        wrong.append(f"{what}: {seen}")


with store() as (_, url), cluster(SITES + f'[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    sql(a, "INSERT INTO stowed VALUES (1, 'held', ROW(4, ''), '{}', '{f}', repeat('x', 2000000))")
    # Its text is so much longer than itself that a backup packs it.
    sql(a, "UPDATE stowed SET spots = ARRAY[ROW(5, repeat(chr(34), 500000))::spot]")
    if not is_saved(url, at := position(a)):
        not_staged("nothing is saved")
    read = "SELECT stage::text, spot::text, md5(spots::text), flags::text, length(scan) FROM "
    saved = sql(a, read + "stowed")
    sql(a, "ALTER TYPE stage ADD VALUE 'loaded'; DELETE FROM stowed")
    must(folder, "restore", url, "--until", at, "--table", "stowed", "--as", "first")
    expect("put back", (attempt(a, "INSERT INTO stowed SELECT * FROM first"), sql(a, read + "stowed")), (1, saved))
    sql(a, "ALTER TYPE spot ADD ATTRIBUTE tier integer")
    tidemark(folder, "restore", url, "--until", at, "--table", "stowed", "--as", "second")
    expect("a grown type", attempt(a, read + "second"), saved)

with cluster(SITES, "--memory", "256") as (folder, sites):
    sql(a := connect(sites["A"]), SCHEMA)
    patiently(sites["B"], "INSERT INTO bookings VALUES ('B', 1, '{(booked)}', -2, '{f}', now() + interval '2 s')")
    must(folder, "backup", monday := f"{folder}/../monday")
    sql(connect(sites["B"]), "DELETE FROM bookings WHERE port = 'B'")
    sql(a, "ALTER DOMAIN count ADD CHECK (VALUE > 0)")
    # The list then looks as if it had only gained a label.
    sql(a, "ALTER TYPE stage RENAME VALUE 'booked' TO 'cancelled'; ALTER TYPE stage ADD VALUE 'booked' BEFORE 'cancelled'")
    must(folder, "fault", "kill", "B")
    time.sleep(2)
    retire = ["retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--timeout", "60", "--backup", monday]
    expect("a renamed label", "a label of its column legs" in said(tidemark(folder, *retire)), True)
    sql(a, "SET tidemark.use_unaccepted_rows = on")
    sql(a, "ALTER TYPE stage RENAME VALUE 'booked' TO 'offered'; ALTER TYPE stage RENAME VALUE 'cancelled' TO 'booked'")
    expect("a domain over a domain", "breaks" in said(tidemark(folder, *retire)), True)
    attempt(a, "UPDATE bookings SET teu = 2, due = NULL WHERE port = 'B'")
    expect("the last run", tidemark(folder, *retire).returncode, 0)
    expect("the heir", attempt(a, "SELECT legs::text, teu FROM bookings WHERE port = 'B'"), [("{(booked)}", 2)])
verdict(bool(wrong), wrong or "all values are as they were saved")
