"""Under a limit of 1,024 open files, a node with 1,000 tables stops with "Too many open files" once its clients have taken the
connections that it offers them. It starts under that limit with no warning, and the manual names no least limit.

Class: crash
Promise: docs/sizing.md, connections beyond the limit "are refused with `53300`". The node derives that limit from its open files.
Cause: `open_files_max` (crates/store/src/budget.rs) gives the store at least one file for each MiB, whatever the process may open.
`front_config` (crates/server/src/start.rs) then gives clients at least half of all files, so the two shares come to more than there
are. Each table has a file of its own. From a budget of about 2,300 MiB on, the store's share alone is more than 1,024.
Right outcome: all the inserts commit, as in the control with 4,096 files. Or the node refuses to start, and names the limit it needs.
"""

import contextlib
import os
import resource
from pathlib import Path

import psycopg2
from defaults import attempt, cluster, connect, is_alive, not_staged, sql, verdict

TABLES = 1000


def run(files):
    """Returns how the node's log explains its end, or None if it lives."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    with cluster("[sites]\nA = 1\n", "--memory", "1280") as (_, sites):
        connection, node = connect(sites["A"]), sites["A"]["nodes"][0]
        for first in range(0, TABLES, 100):
            sql(connection, ";".join(f"CREATE TABLE t{k} (id int PRIMARY KEY, note text)" for k in range(first, first + 100)))
        idle = []
        with contextlib.suppress(psycopg2.OperationalError):
            while len(idle) < 500:
                idle.append(connect(sites["A"]))
        if len(idle) < 300:
            return f"it takes only {len(idle)} clients"
        for row in range(8):
            for table in range(TABLES):
                try:
                    connection.cursor().execute(f"INSERT INTO t{table} VALUES (%s, %s)", (row, os.urandom(6000).hex()))
                except psycopg2.Error as error:
                    return next((line[28:] for line in Path(node["log"]).read_text().splitlines() if "ERROR" in line), str(error))
        if len(list(Path(node["data_dir"]).rglob("*.sst"))) < 600:
            not_staged("the store has made too few files")
        return None if attempt(idle[0], "SELECT count(*) FROM t0") == [(8,)] and is_alive(node) else "it gives no answer"


if control := run(4096):
    not_staged(f"the control failed: {control}")
ending = run(1024)
verdict(ending is not None, f"with 4,096 files the node lives; with 1,024: {ending or 'it lives'}")
