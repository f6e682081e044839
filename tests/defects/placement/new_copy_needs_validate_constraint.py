#!/usr/bin/python3
"""A foreign key does not use a copy that `apply` has added, until someone runs VALIDATE CONSTRAINT.

Correct: once the site has a copy of the parent, the child is inserted.
"""

from common import attempt, cluster, connect, failed, sql, tidemark, verdict

FILE = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 4 }\n"
CHILD = "INSERT INTO children VALUES ('B', 'A')"

with cluster(FILE) as (folder, sites):
    a, b = (connect(sites[name], options="-c statement_timeout=120s") for name in "AB")
    sql(a, "CREATE TABLE parents (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    sql(a, "CREATE TABLE children (port text PRIMARY KEY, parent text REFERENCES parents) WITH (tidemark.owner_column = port)")
    sql(a, "INSERT INTO parents VALUES ('A')")
    with open(path := f"{folder}/next.toml", "w") as file:
        file.write(FILE + "[copies.parents]\nA = ['B']\n")
    if (applied := tidemark(folder, "apply", path, "--timeout", "120")).returncode:
        failed(applied.stderr)
    first = attempt(b, CHILD)
    if first != 1:
        sql(a, "ALTER TABLE children VALIDATE CONSTRAINT children_parent_fkey")
        sql(b, CHILD)
    verdict(first != 1, f"before VALIDATE CONSTRAINT the insert gave {first}")
