"""`pg_dump` succeeds, but its file is a syntax error, after `ALTER COLUMN ... SET DEFAULT now() AT TIME ZONE 'utc'`.

Class: promise
Promise: docs/moving.md, "Moving out": the dump loads into PostgreSQL with ON_ERROR_STOP.
Cause: pg_get_expr gives a default as it was written. SET DEFAULT takes any expression, but CREATE TABLE, where pg_dump puts it, needs brackets around
AT TIME ZONE, IN, LIKE, AND, OR, NOT and the like.
Right outcome: the dump parses. `import` has PostgreSQL's parser, and stands in for it here. The control has brackets.
"""

import subprocess

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])

    def error_after(default):
        sql(a, f"CREATE TABLE t (id int PRIMARY KEY, made timestamp); ALTER TABLE t ALTER made SET DEFAULT {default}")
        subprocess.run(["pg_dump", "--no-owner", "-f", f"{folder}/back.sql", sites["A"]["dsn"]], check=True)
        sql(a, "DROP TABLE t")
        done = tidemark(folder, "import", f"{folder}/back.sql", "--dry-run")
        return done.stderr.strip() if done.returncode else None

    if control := error_after("(now() AT TIME ZONE 'utc')"):
        not_staged(f"the control gave {control}")
    error = error_after("now() AT TIME ZONE 'utc'")
verdict(bool(error), error or "the dump can be loaded")
