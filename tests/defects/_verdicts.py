"""Two sites that judge one statement of `tidemark each` differently, as those of two releases do.

CI has no earlier program. So the tool logs in at B as another role, in whose own schema `rate` is a view that picks among ties.
"""

import contextlib
import json
import secrets
from pathlib import Path

from defaults import cluster, connect, not_staged, sql, tidemark
from psycopg2.extensions import make_dsn

UPDATE = "UPDATE t SET v = v * (SELECT n FROM rate)"


@contextlib.contextmanager
def stricter_at_b():
    """Yields the folder, and what reads the two sites' values."""
    with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[home_copies.rates]\nA = ["B"]\n') as (folder, sites):

        def values():
            return [sql(connect(sites[it]), f"SELECT v FROM t WHERE port = '{it}'")[0][0] for it in "AB"]

        a, password = connect(sites["A"]), secrets.token_hex()
        sql(
            a,
            "CREATE TABLE t (port text PRIMARY KEY, v int) WITH (tidemark.owner_column = port); CREATE TABLE rates (id int PRIMARY KEY, n int)",
        )
        sql(a, "CREATE VIEW rate AS SELECT 2 AS n; CREATE SCHEMA other; CREATE VIEW other.rate AS SELECT n FROM rates LIMIT 1")
        sql(a, f"CREATE ROLE other SUPERUSER LOGIN PASSWORD '{password}'")
        sql(connect(sites["B"]), "SET LOCAL tidemark.max_lag = 0; TABLE rates")
        endpoints = json.loads((file := Path(folder, "endpoints.json")).read_text())
        endpoints["sites"]["B"]["dsn"] = make_dsn(sites["B"]["dsn"], user="other", password=password)
        file.write_text(json.dumps(endpoints))
        control = tidemark(folder, "each", "INSERT INTO t VALUES ('A', 1), ('B', 1)")
        if control.returncode or values() != [1, 1]:
            not_staged(control.stdout + control.stderr)
        yield folder, values
