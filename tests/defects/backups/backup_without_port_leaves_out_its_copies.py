"""`backup --without B` leaves out B's rows, although other sites have copies of them.

Class: loss
Promise: never lose data that cannot be replaced. With fewer than half of the ports left, such a backup is the only way on.
Cause: crates/tidemark/src/commands/backup/owners.rs read an owner's rows only at a site that had written them.
Right outcome: the backup has each table's furthest copy. Restored, those rows wait for acceptance, and their requests do not run again.
"""

import pathlib
import tempfile

from _limits import becomes, must, patiently, said
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 100 }\nB.C = 10
[report_copies.seats]\nB = ["A", "C"]\n[copies.notes]\nB = ["C"]\n"""
TABLES = ["ledger", "notes", "seats"]
SELL = "SET tidemark.request_id = 'once'; UPDATE seats SET n = n + 1 WHERE port = 'B'"


def await_copy(site, table, n):
    becomes(lambda: patiently(sites[site], f"SELECT n FROM {table} WHERE port = 'B'") == [(n,)], 60) or not_staged("no copy")


def back_up(name, *without):
    must(folder, "backup", f"{tmp}/{name}", *(f"--without={site}" for site in without))
    return [file.read_text().split() for file in sorted(pathlib.Path(tmp, name).glob("table-*"))]


with tempfile.TemporaryDirectory() as tmp:
    with cluster(CLUSTER) as (folder, sites):
        for table in TABLES:
            patiently(
                sites["B"],
                f"CREATE TABLE {table} (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port); INSERT INTO {table} VALUES ('B', 1)",
                60,
            )
        await_copy("A", "seats", 1), await_copy("C", "seats", 1)
        seen = [back_up("running", "B")]
        must(folder, "fault", "partition", "B", "A", "--no-detours")
        patiently(sites["B"], SELL, 60), await_copy("C", "seats", 2), must(folder, "fault", "kill", "B")
        seen += [back_up("rescue", "B"), back_up("alone", "B", "C")]
        refusal = tidemark(folder, "retire", "B", "--heir", "A", "--backup", f"{tmp}/rescue", "--lost")
        seen.append("made without the rows of B" in said(refusal))
    with cluster(CLUSTER) as (folder, sites):
        print(said(first := tidemark(folder, "restore", f"{tmp}/rescue")))
        seen += [first.returncode, tidemark(folder, "restore", "--accept").returncode, patiently(sites["B"], SELL)]
        seen.append(patiently(sites["B"], "UPDATE seats SET n = n + 10 WHERE port = 'B' RETURNING n"))
ONE, TWO = ["B", "1"], ["B", "2"]
verdict(
    seen != [[[], ONE, ONE], [[], ONE, TWO], [[], [], ONE], True, 1, 0, "55T07", [(12,)]],
    f"three backups, whether `retire` refuses one, a restore, its acceptance, a repeat and a write: {seen}",
)
