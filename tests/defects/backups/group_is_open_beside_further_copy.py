"""`backup --without B` takes a group at A, and B's bookings from C's copy, which may be further. The group is restored open.

Class: wrong
Promise: P113. Rows that can have part of a transaction, "so that a sold slot looks free", must be accepted.
Cause: crates/tidemark/src/commands/backup/owners.rs counted the sites at which groups are read, and not those of the copies.
Right outcome: the group's rows are closed until they are accepted.
"""

import tempfile

from _limits import becomes, must, patiently, said
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 30 }\nB.C = 10
[settings]\norder = ["A", "B", "C"]\n[groups]\nG = ["A", "B"]\n[report_copies.bookings]\nB = ["C"]\n"""

with tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER) as (folder, sites):
        patiently(
            sites["B"],
            "CREATE TABLE pool (port text PRIMARY KEY, free int) WITH (tidemark.owner_column = port); CREATE TABLE bookings (port text PRIMARY KEY) WITH (tidemark.owner_column = port)",
            60,
        )
        patiently(sites["B"], "INSERT INTO pool VALUES ('G', 1); INSERT INTO bookings VALUES ('B')", 60)
        becomes(lambda: patiently(sites["A"], "SELECT free FROM pool WHERE port = 'G'") == [(1,)], 60) or not_staged("no pool")
        becomes(lambda: patiently(sites["C"], "SELECT 1 FROM bookings WHERE port = 'B'") == [(1,)], 60) or not_staged("no copy")
        must(folder, "fault", "kill", "B")
        must(folder, "backup", f"{tmp}/rescue", "--without", "B")
    with cluster(CLUSTER) as (folder, sites):
        print(said(tidemark(folder, "restore", f"{tmp}/rescue")))
        SELL = "UPDATE pool SET free = 0 WHERE port = 'G'"
        seen = [
            patiently(sites["A"], SELL, 3),
            tidemark(folder, "restore", "--accept").returncode,
            patiently(sites["A"], SELL, 60),
        ]
verdict(seen != ["55T02", 0, 1], f"a sale, the acceptance and that sale again: {seen}")
