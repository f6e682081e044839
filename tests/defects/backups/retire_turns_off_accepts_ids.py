"""`retire --backup` turns off a `tidemark.accepts_ids` that was set after the backup, and does not say so.

Class: refusal
Cause: it took a table that accepts ids now, but did not in the backup, for one that an interrupted run had left so.
Right outcome: each table has the setting that it had before the command, whichever the backup has.
"""

from _takeover import fault, patiently
from defaults import LOST, cluster, failed, not_staged, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n"
TABLES = {f"was_{saved}_is_{now}": (saved, now) for saved, now in [("on", "on"), ("off", "on"), ("off", "off")]}


def run(site, text):
    if isinstance(answer := patiently(sites[site], text, 60), str):
        not_staged(f"{text}: {answer}")


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    for name, (saved, _) in TABLES.items():
        options = f"tidemark.owner_column = 'port', tidemark.accepts_ids = {saved}"
        run("B", f"CREATE TABLE {name} (id serial PRIMARY KEY, port text) WITH ({options})")
        run("B", f"INSERT INTO {name} (port) VALUES ('B')")
    tidemark(folder, "backup", f"{folder}/../saved").check_returncode()
    for name, (_, now) in TABLES.items():
        run("A", f"ALTER TABLE {name} SET (tidemark.accepts_ids = {now})")
    fault(folder, "kill", "B")
    if (
        done := tidemark(folder, "retire", "B", "--heir", "A", "--yes", *LOST, "--backup", f"{folder}/../saved", "--accept")
    ).returncode:
        failed(done.stderr[-400:])
    seen = {
        name: [
            patiently(sites["A"], it)
            for it in (f"SELECT port FROM {name} WHERE port = 'B'", f"INSERT INTO {name} VALUES (-1, 'A')")
        ]
        for name in TABLES
    }
    verdict(seen != {name: [[("B",)], 1 if now == "on" else "0A000"] for name, (_, now) in TABLES.items()}, seen)
