"""`import` refuses the cluster's own `pg_dump` if a column is an array of a domain over `text`, since the dump gives it a COLLATE.

Class: promise
Promise: docs/moving.md has `import` for a plain dump; it does not name the cluster's own dump, which otherwise goes back in.
Cause: the catalogs give such a column another `attcollation` than its type's `typcollation`, so `pg_dump` writes
`COLLATE pg_catalog."default"`, which CREATE TABLE refuses. The function was not traced.
Right outcome: the import succeeds.
The control's column has the domain itself.
"""

import subprocess

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

ONE = "[sites]\nA = 1\n", "--memory", "256"


def imported(of):
    with cluster(*ONE) as (folder, sites), cluster(*ONE) as (other, _):
        sql(connect(sites["A"]), f"CREATE DOMAIN code AS text; CREATE TABLE routes (id integer PRIMARY KEY, calls {of})")
        subprocess.run(["pg_dump", sites["A"]["dsn"], "-f", dump := f"{folder}/../dump.sql"], check=True)
        done = tidemark(other, "import", dump)
        return done.returncode, [it.strip() for it in open(dump) if "COLLATE" in it], " ".join(done.stderr.split())[:200]


if (control := imported("code"))[0]:
    not_staged(f"the control gave {control}")
verdict((seen := imported("code[]"))[0] != 0, seen)
