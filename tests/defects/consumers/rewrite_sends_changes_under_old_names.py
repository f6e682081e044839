"""A migration that rewrites a table sends its inserts and deletes under the old names and types, so a subscriber deletes from another table.

Class: wrong
Promise: docs/replication.md: "Names, columns and labels are those that the change's transaction left". "A consumer gets every
published change, or an error."
Cause: crates/sql/src/catalog/past.rs, Catalog::definitions, reads an ended storage's last changes by the definition that it had at
the rewrite. Those are the writes before the rewrite, and the deletes after it (catalog/renewal.rs, note_write_to_renewed). The
rewritten rows go by the last definition, so one transaction has two descriptions of one table.
Right outcome: the subscriber, which has made the same change of the schema, ends equal to its source.
The controls leave out the rewrite.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time

from defaults import cluster, connect, not_staged, sql, verdict

TABLES = """CREATE SCHEMA {0}; SET search_path = {0}; CREATE TABLE marks (id integer PRIMARY KEY);
            CREATE TABLE rates (id integer PRIMARY KEY, price text); CREATE TABLE next_rates (id integer PRIMARY KEY, price text)"""
REWRITE = "ALTER TABLE rates ALTER price TYPE integer USING price::integer;"
SWAP = "ALTER TABLE rates RENAME TO old_rates; ALTER TABLE next_rates RENAME TO rates;"
RENAME = "ALTER TABLE rates RENAME price TO cents;"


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
        run("pg_ctl", "-l", f"{data}/log", "-o", f"-k {data} -c listen_addresses= -c wal_retrieve_retry_interval=200", "start")
        try:
            yield connect({"dsn": f"host={data} user=postgres"}), f"{data}/log"
        finally:
            run("pg_ctl", "-m", "immediate", "stop")


def comes_true(connection, query):
    deadline = time.monotonic() + 8
    while not (is_true := sql(connection, query)[0][0]) and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_true


def differences(site, warehouse, name, before, ddl, after, tables):
    a = connect(site)
    for server in a, warehouse:
        sql(server, TABLES.format(name))
    sql(a, "INSERT INTO rates VALUES (1, '10'), (2, '20'); INSERT INTO next_rates VALUES (1, '11'), (2, '21')")
    sql(a, f"CREATE PUBLICATION {name} FOR TABLE rates, next_rates, marks")
    sql(warehouse, f"CREATE SUBSCRIPTION {name} CONNECTION '{site['dsn']}' PUBLICATION {name}")
    if not comes_true(warehouse, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"):
        not_staged("the first copy did not end")
    sql(warehouse, ddl)
    sql(a, f"BEGIN; {before} {ddl} {after} COMMIT")
    sql(a, "INSERT INTO marks VALUES (1)")
    found = [] if comes_true(warehouse, "SELECT count(*) = 1 FROM marks") else ["it has stopped"]
    for table in tables:
        source, copy = (sql(server, f"SELECT * FROM {table} ORDER BY id") for server in (a, warehouse))
        found += [f"its {table} has {copy} for {source}"] * (source != copy)
    sql(warehouse, f"ALTER SUBSCRIPTION {name} DISABLE")
    return found


with cluster("[sites]\nA = 1\n") as (folder, sites), postgresql() as (warehouse, log):

    def both(name, rewrite):
        delete, insert = "DELETE FROM old_rates WHERE id = 1;", "INSERT INTO rates VALUES (3, '30');"
        return (
            differences(sites["A"], warehouse, f"{name}_swap", "", rewrite + SWAP, delete, ["rates", "old_rates"]),
            differences(sites["A"], warehouse, f"{name}_rename", insert, rewrite + RENAME, "", ["rates"]),
        )

    if any(control := both("control", "")):
        not_staged(f"with no rewrite: {control}")
    swapped, renamed = both("rewritten", REWRITE)
    errors = {line.split("ERROR:")[1].strip() for line in open(log) if "ERROR:" in line}
verdict(
    bool(swapped or renamed), f"the subscriber after a swap of tables: {swapped}; after a column's rename: {renamed}; {errors}"
)
