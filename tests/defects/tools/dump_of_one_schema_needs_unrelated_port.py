"""While a port is away, `pg_dump -n` of a schema that has only this site's rows fails, if it has a sequence that no default uses.

Class: refusal
Promise: a site goes on with its own rows while another is away; docs/moving.md asks only for the rows that are dumped.
Cause: `dumped_counter` (crates/sql/src/run/dumped_counter.rs:31) scans the keys of every table in the database, dumped or not, under max_lag = 0.
Right outcome: the dump succeeds. The control is a schema without a sequence. (PGOPTIONS with tidemark.max_lag is the manual's way round.)
"""

import subprocess
import time

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

with cluster('[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[report_copies.t]\nB = ["A"]\n') as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE t (port text, id int, PRIMARY KEY (port, id))")
    for schema in ("control", "office"):
        sql(a, f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.h (id int PRIMARY KEY)")
    sql(a, "CREATE SEQUENCE office.invoices")
    tidemark(folder, "fault", "kill", "B", check=True), time.sleep(4)
    control, done = (
        subprocess.run(["pg_dump", "-n", it, sites["A"]["dsn"]], capture_output=True, text=True) for it in ("control", "office")
    )
if control.returncode:
    not_staged(control.stderr)
verdict(bool(done.returncode), done.stderr or "it was dumped")
