"""Stock `pg_dump` 15 with one job fails in the custom, tar and directory formats, and with --create.

Class: promise
Promise: CHANGELOG.md, "Stock `pg_dump` 15 reads from Tidemark"; docs/moving.md asks only for "`pg_dump` 15, with one job"; P95.
Cause: `pg_dump` then describes the database too, and reads `pg_catalog.pg_shseclabel`, which is not among the system tables of crates/sql (0A000).
Right outcome: each dump succeeds, and has the row.

No fault is needed, and the failure is loud. The control is the plain format.
"""

import subprocess

from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    sql(connect(sites["A"]), "CREATE TABLE ships (id integer PRIMARY KEY, name text); INSERT INTO ships VALUES (1, 'Albatross')")

    def works(option):
        path = f"{folder}/dump{option}"
        dump = subprocess.run(
            ["pg_dump", "--no-owner", option, "-f", path, sites["A"]["dsn"]], capture_output=True, text=True, timeout=60
        )
        print(option, dump.stderr.partition("\n")[0])
        reader = ["cat"] if option in ("-Fp", "--create") else ["pg_restore", "-f", "-"]
        return dump.returncode == 0 and "1\tAlbatross" in subprocess.run([*reader, path], capture_output=True, text=True).stdout

    if not works("-Fp"):
        not_staged("the plain dump failed")
    failed = [option for option in ("-Fc", "-Ft", "-Fd", "--create") if not works(option)]
verdict(bool(failed), f"these failed: {failed}")
