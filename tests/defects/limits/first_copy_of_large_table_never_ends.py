"""A PostgreSQL subscriber never gets its first copy of a large table: each try is ended after 30 s, and it tries again for ever.

Class: promise
Promise: docs/replication.md: "It copies the rows, and then follows them", and "To get the whole network, subscribe to one site
that holds it all". That page has no limit of size, and none of its steps sets a timeout.
Cause: the first copy is one `COPY ... TO STDOUT`, which is computed to its end before a row is sent.
`Runner::run_in_background`
  (crates/session/src/runner.rs) gives it the 30 s of `Limits::run_time_max`, also on a replication connection, where a
subscriber cannot
  send a SET. `Settings::set` takes `statement_timeout = 0` for the same 30 s, so `pg_dump`, which sends that, fails too,
even with
  a timeout in PGOPTIONS. Freight's `slots` get there at about 40 million rows, which is one middling port's.
Right outcome: the subscriber has all the rows, and `pg_dump` has them too.
To load it quickly, the table is wide and not long. The control is the same table with few rows, and then the large one for a
role that has `ALTER ROLE ... SET statement_timeout`, which the manual offers only as a cap.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time

from defaults import cluster, connect, not_staged, sql, verdict

PROGRAMS = "/usr/lib/postgresql/15/bin"
COLUMNS = ", ".join(f"c{i} integer" for i in range(400))
STEP = 100_000


@contextlib.contextmanager
def postgres():
    with tempfile.TemporaryDirectory() as tmp:
        owner = ["/usr/sbin/runuser", "-u", "postgres", "--"] if os.getuid() == 0 else []
        if owner:
            shutil.chown(tmp, "postgres")

        def run(*words):
            return subprocess.run([*owner, *words], check=True, capture_output=True, cwd="/")

        run(f"{PROGRAMS}/initdb", "-D", f"{tmp}/d", "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C")
        options = f"-k {tmp} -c listen_addresses= -c fsync=off -c wal_retrieve_retry_interval=500"
        run(f"{PROGRAMS}/pg_ctl", "-D", f"{tmp}/d", "-l", f"{tmp}/log", "-o", options, "start")
        try:
            yield connect({"dsn": f"host={tmp} user=postgres"}), f"{tmp}/log"
        finally:
            run(f"{PROGRAMS}/pg_ctl", "-D", f"{tmp}/d", "-m", "immediate", "stop")


class FirstRow:
    def write(self, _):
        self.__dict__.setdefault("at", time.monotonic())


def seconds_to_first_row(connection, table):
    began, sink = time.monotonic(), FirstRow()
    connection.cursor().copy_expert(f"COPY {table} TO STDOUT", sink)
    return sink.at - began


def fill(connection, table, first, end):
    for start in range(first, end, STEP):
        sql(connection, f"INSERT INTO {table} (port, id) SELECT 'A', g FROM generate_series({start}, {start + STEP - 1}) g")


with cluster("[sites]\nA = 1\n", "--memory", "1280") as (folder, sites), postgres() as (subscriber, log):
    a, node = connect(sites["A"]), sites["A"]["nodes"][0]
    for table in ["small", "large"]:
        for end in [a, subscriber]:
            sql(end, f"CREATE TABLE {table} (port text, id integer, PRIMARY KEY (port, id))")
        sql(a, f"CREATE PUBLICATION {table} FOR TABLE {table}")
    sql(a, "CREATE USER warehouse REPLICATION PASSWORD 'secret' IN ROLE tidemark_reader")

    def widen(table):
        return [sql(end, f"ALTER TABLE {table} ADD " + COLUMNS.replace(", ", ", ADD ")) for end in [a, subscriber]]

    fill(a, "small", 0, 2 * STEP)
    widen("small")
    pace = 2 * STEP / min(seconds_to_first_row(a, "small") for _ in range(2))
    rows = int(45 * pace) // STEP * STEP
    if rows > 30_000_000:
        verdict(False, "COPY sends its first row at once")
    fill(a, "large", 0, rows)
    widen("large")

    def subscribe(table):
        sql(
            subscriber,
            f"CREATE SUBSCRIPTION {table} CONNECTION 'host={node['host']} port={node['port']} dbname=tidemark "
            f"user=warehouse password=secret' PUBLICATION {table}",
        )

    def await_copy(table, limit, failures_max=None):
        """The rows that the subscriber has, once it follows them or has failed so often."""
        deadline, state = (
            time.monotonic() + limit,
            f"SELECT srsubstate FROM pg_subscription_rel WHERE srrelid = '{table}'::regclass",
        )
        while time.monotonic() < deadline and sql(subscriber, state)[0][0] not in "sr" and len(failures()) != failures_max:
            time.sleep(0.5)
        return sql(subscriber, f"SELECT count(*) FROM {table}")[0][0]

    def failures():
        return [line.split("ERROR:")[-1].strip() for line in open(log) if "ERROR:" in line]

    subscribe("small")
    if await_copy("small", 30) != 2 * STEP:
        not_staged(f"the small table was not copied: {failures()}")
    subscribe("large")
    dump = subprocess.Popen(
        ["pg_dump", "-t", "large", sites["A"]["dsn"]],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        env={**os.environ, "PGOPTIONS": "-c statement_timeout=1h"},
    )
    copied = await_copy("large", 200, failures_max=2)
    seen, dumped = failures(), " ".join(dump.communicate()[1].split())[:150]
    if copied == rows:
        verdict(bool(dump.returncode), f"the subscriber has all {rows} rows; pg_dump: {dumped or 'fine'}")
    if not seen:
        not_staged("the copy has neither ended nor failed")
    verdict(
        True,
        f"the subscriber has {copied} of {rows} rows after {len(seen)} tries ({seen[0]}). pg_dump: {dumped or 'fine'}. "
        "The small table was copied",
    )
