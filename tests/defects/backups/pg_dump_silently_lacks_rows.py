#!/usr/bin/python3
"""`pg_dump` succeeds, says nothing, and lacks acknowledged rows.

Only the application name `pg_dump` widens the scope (crates/session/src/settings.rs), and pg_dump gives that name only if neither `PGAPPNAME` nor the
connection string has one. And while an owner is cut off, the whole dump is of the moment of the cut, the site's own tables too.
docs/moving.md: "that site must hold every row [...] or the dump fails". A dump that fails passes.
"""

import os
import subprocess
import time

from common import cluster, connect, not_staged, seconds_until_write, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[report_copies.t]\nB = ["A"]\n[settings]\nscope = "own"\n'


def dump(**environment):
    return subprocess.run(
        ["pg_dump", "--data-only", sites["A"]["dsn"]], env=os.environ | environment, capture_output=True, text=True
    )


with cluster(TOML) as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (o text, note text, PRIMARY KEY (o, note))")
    sql(connect(sites["B"]), "INSERT INTO t VALUES ('B', 'of another port')")
    deadline = time.monotonic() + 30
    while "of another port" not in dump().stdout:
        if time.monotonic() > deadline:
            not_staged("a plain dump never had the row")
    dumps = {"of another port": dump(PGAPPNAME="nightly")}
    tidemark(folder, "fault", "partition", "A", "B").check_returncode()
    time.sleep(3)
    if seconds_until_write(sites["A"], "INSERT INTO t VALUES ('A', 'since the cut')", 20) is None:
        not_staged("A takes no write")
    time.sleep(3)
    dumps["since the cut"] = dump()
    lacking = {row: it.stderr for row, it in dumps.items() if it.returncode == 0 and row not in it.stdout}
    verdict(lacking, f"the rows that a successful dump lacks, with its messages: {lacking}")
