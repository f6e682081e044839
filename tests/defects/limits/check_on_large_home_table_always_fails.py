"""A CHECK, a NOT NULL or a foreign key can never be added to a home table of a few million rows that takes ten writes a second.

Class: promise
Promise: docs/migrations.md: these statements "wait until every site has checked its own rows, on tables of any size", "The
wait is ended   only by `statement_timeout`, a cancel request, a lost site (`55T01`), or 10 s in which a site cannot build its
part", and "Reads and writes go on meanwhile".
Cause: `prove` in crates/sql/src/ddl/proof.rs. If only this site writes the table (`hold_if_here`), it starts no validation in
steps, but scans all the
  rows inside the statement's own transaction. Any write to the table spoils that run, and a run of over a second may not have
the site to itself
  (`leader/commit/long.rs`), so it gets `57014` every time, whatever `statement_timeout` and `tidemark.hold_writes` say. A
unique index does fall back
  to steps beyond 100,000 rows (`unique.rs`). Every table with an ordinary primary key is a home table, and so is every table
of a cluster of one site.
Right outcome: the CHECK and the NOT NULL are made, as they are on the same rows in a table with an owner column. The foreign
key is only reported. The controls are that table under the same writes, and the home table with no writes.
"""

import contextlib
import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

STEP = 200_000
TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"


@contextlib.contextmanager
def writes(site, statement):
    def write():
        connection = connect(site)
        while not done.wait(0.1):
            attempt(connection, statement)

    done, thread = threading.Event(), threading.Thread(target=write)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def timed(connection, text):
    began = time.monotonic()
    outcome = attempt(connection, text)
    return outcome if isinstance(outcome, str) else "made", round(time.monotonic() - began, 1)


with cluster(TOML, "--memory", "1280") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE lands (id integer PRIMARY KEY); INSERT INTO lands VALUES (1)")
    sql(a, "CREATE TABLE home (id bigint PRIMARY KEY, credit integer, land integer)")
    sql(a, "CREATE TABLE owned (port text, id bigint, credit integer, land integer, PRIMARY KEY (port, id))")
    rows, quiet = 0, ("made", 0)
    while quiet[1] < 2.5 and rows < 12_000_000:
        for _ in range(10):
            sql(a, f"INSERT INTO home SELECT g, 1, 1 FROM generate_series({rows}, {rows + STEP - 1}) g")
            sql(a, f"INSERT INTO owned SELECT 'A', g, 1, 1 FROM generate_series({rows}, {rows + STEP - 1}) g")
            rows += STEP
        quiet = timed(a, f"ALTER TABLE home ADD CONSTRAINT quiet_{rows} CHECK (credit > -{rows})")
    if quiet[0] != "made":
        not_staged(f"with no writes the CHECK gives {quiet}")
    with writes(sites["A"], "UPDATE owned SET credit = credit + 1 WHERE port = 'A' AND id = 7"):
        control = timed(a, "ALTER TABLE owned ADD CHECK (credit >= 0)")
    if control[0] != "made":
        not_staged(f"with an owner column the CHECK gives {control}")
    with writes(sites["A"], "UPDATE home SET credit = credit + 1 WHERE id = 7"):
        checks = [timed(a, "ALTER TABLE home ADD CHECK (credit >= 0)") for _ in range(3)]
        not_null = timed(a, "ALTER TABLE home ALTER land SET NOT NULL")
        key = timed(a, "ALTER TABLE home ADD FOREIGN KEY (land) REFERENCES lands")
        sql(a, "SET statement_timeout = '1h'; SET tidemark.hold_writes = on")
        checks.append(timed(a, "ALTER TABLE home ADD CHECK (credit >= 0)"))
    verdict(
        any(outcome != "made" for outcome, _ in [*checks, not_null]),
        f"on {rows} rows, as (outcome, seconds): CHECK {checks[:3]}, and with an hour's timeout {checks[3]}; NOT NULL {not_null}; "
        f"foreign key {key}. With an owner column {control}, and with no writes {quiet}",
    )
