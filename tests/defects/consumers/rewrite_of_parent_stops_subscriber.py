"""A change of a column's type in a table that a foreign key refers to stops a PostgreSQL subscriber for good, for all its tables.

Class: promise
Promise: docs/replication.md: "At PostgreSQL, make the same tables". "It copies the rows, and then follows them." The page
warns only of unique indexes at the subscriber. With PostgreSQL as the publisher, the same migration sends nothing, and the
subscriber goes on.
Cause: crates/sql/src/replication/decoder.rs, Decoder::begin and open_at, send a rewrite as a TRUNCATE of that table alone.
PostgreSQL refuses that, also in an apply worker: "cannot truncate a table referenced in a foreign key constraint". It tries
the same transaction again for ever, and the slot grows until it is overrun.
Right outcome: the subscriber gets the rows that are written after the migration, and keeps the earlier ones. The rewritten
rows could go as updates, or as deletes and inserts.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time

from defaults import cluster, connect, not_staged, sql, verdict

TABLES = """CREATE SCHEMA {0}; CREATE TABLE {0}.customers (id integer PRIMARY KEY, credit text);
            CREATE TABLE {0}.bookings (id integer PRIMARY KEY, customer integer {1})"""


@contextlib.contextmanager
def postgresql():
    """Yields a connection to a new server, and its log."""
    programs = subprocess.run(["pg_config", "--bindir"], check=True, capture_output=True, text=True).stdout.strip()
    owner = ["runuser", "-u", "postgres", "--"] * (os.geteuid() == 0)
    with tempfile.TemporaryDirectory() as data:
        if owner:
            shutil.chown(data, "postgres")

        def run(program, *words):
            return subprocess.run(
                [*owner, f"{programs}/{program}", "-D", data, *words], check=True, capture_output=True, cwd=data
            )

        run("initdb", "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C")
        run("pg_ctl", "-l", f"{data}/log", "-o", f"-k {data} -c listen_addresses= -c wal_retrieve_retry_interval=500", "start")
        try:
            yield connect({"dsn": f"host={data} user=postgres"}), f"{data}/log"
        finally:
            run("pg_ctl", "-m", "immediate", "stop")


def comes_to(connection, query, answer):
    deadline = time.monotonic() + 15
    while (seen := sql(connection, query)[0][0]) != answer and time.monotonic() < deadline:
        time.sleep(0.2)
    return seen


def bookings_at_subscriber(site, warehouse, name, key):
    a = connect(site)
    for server in a, warehouse:
        sql(server, TABLES.format(name, key))
    sql(a, f"INSERT INTO {name}.customers VALUES (1, '10'); INSERT INTO {name}.bookings VALUES (1, 1)")
    sql(a, f"CREATE PUBLICATION {name} FOR TABLE {name}.customers, {name}.bookings")
    sql(warehouse, f"CREATE SUBSCRIPTION {name} CONNECTION '{site['dsn']}' PUBLICATION {name}")
    if comes_to(warehouse, "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'", 0):
        not_staged("the first copy did not end")
    for server in warehouse, a:
        sql(server, f"ALTER TABLE {name}.customers ALTER credit TYPE integer USING credit::integer")
    sql(a, f"INSERT INTO {name}.bookings VALUES (2, 1)")
    return comes_to(warehouse, f"SELECT count(*) FROM {name}.bookings", 2)


with cluster("[sites]\nA = 1\n") as (folder, sites), postgresql() as (warehouse, log):
    control = bookings_at_subscriber(sites["A"], warehouse, "loose", "")
    keyed = bookings_at_subscriber(sites["A"], warehouse, "keyed", "REFERENCES keyed.customers")
    errors = [line.split("ERROR:")[1].strip() for line in open(log) if "ERROR:" in line]
if control != 2:
    not_staged(f"with no foreign key, the subscriber has {control} of 2 bookings")
verdict(
    keyed != 2,
    f"the subscriber has 2 of 2 bookings with no foreign key, and {keyed} with one; it logged {len(errors)} errors {sorted(set(errors))}",
)
