"""A slot's snapshot that is read while a copy is away lacks that port's rows, and once the copy is back the slot goes on with no
error, so the consumer never gets them.

Class: wrong
Promise: docs/replication.md: the snapshot "has just the changes that the slot will not send", and a slot gets 55T04 if a
change of the cluster "took a copy of a published table from the site, or gave it one that had had rows".
Cause: crates/session/src/session/replication/mod.rs, `import_snapshot`, sets only a position and the scope 'held', which then
goes by today's placement. `Holdings::check` (sql/src/replication/holdings.rs) compares only the slot's first owners with
today's, and the new copy has been sent the feed, so nothing shows that the copy was away.
Right outcome: the snapshot and the stream add up to the table, or one of them gives an error.
The control leaves the cluster file alone.
"""

import contextlib

from _slots import drain, replication
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FILE = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 4 }\n[report_copies.notes]\nB = HOLDERS\n"

with cluster(FILE.replace("HOLDERS", "['A']")) as (folder, sites):
    site, b = sites["A"], connect(sites["B"])
    sql(connect(site), "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id)); CREATE PUBLICATION p FOR TABLE notes")

    def apply(holders):
        with open(f"{folder}/../new.toml", "w") as file:
            file.write(FILE.replace("HOLDERS", holders))
        tidemark(folder, "apply", file.name).check_returncode()

    def run(name, holders_meanwhile, last):
        sql(b, f"INSERT INTO notes VALUES ('B', {last - 1})")
        with contextlib.closing(replication(site)) as maker, contextlib.closing(connect(site)) as a:
            cursor = maker.cursor()
            cursor.execute(f"CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput EXPORT_SNAPSHOT")
            snapshot = cursor.fetchone()[2]
            apply(holders_meanwhile)
            first_copy = attempt(a, f"BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'; SELECT id FROM notes")
        apply("['A']")
        if isinstance(first_copy, str):
            return True, first_copy
        sql(b, f"INSERT INTO notes VALUES ('B', {last})")
        changes, error = drain(site, name, "p", until=lambda change: change[2] == ("B", str(last)))
        copy = sorted([key for (key,) in first_copy] + [int(values[1]) for _, _, values in changes])
        return bool(error) or copy == list(range(1, last + 1)), f"rows {copy} of 1 to {last}, error {error}"

    if not (control := run("control", "['A']", 2))[0]:
        not_staged(f"the control gave {control[1]}")
    is_right, seen = run("flapped", "[]", 4)
verdict(not is_right, f"the first copy and the stream gave {seen}")
