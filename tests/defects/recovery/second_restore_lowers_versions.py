"""A second restore of one backup gives a row a lower `_version` than it had in the first, once that cluster has truncated and
refilled the table or turned `accepts_ids` off, so versions that clients hold will come again.

Class: promise
Promise: docs/backups.md: a restored row's `_version` "is above every version that it had in the old cluster, or in an earlier
restore of this backup. A compare-and-set on an old version changes no row." A cache that keeps the higher version ignores all
later changes.
Cause: crates/tidemark/src/commands/backup/restore.rs raises versions by the backup's age in microseconds (`manifest.age`). But
a rewrite adds 2^23 at once, which is 8 s, and the end of `accepts_ids` adds 2^34, which is nearly five hours.
Right outcome: each table's row has a higher version in the second restore than it last had in the first.
The control's table only gets UPDATEs.
"""

import tempfile

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n"
SCHEMA = """CREATE TABLE control (id int PRIMARY KEY, n int); CREATE TABLE rewritten (id int PRIMARY KEY, n int);
CREATE TABLE loaded (id bigserial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')"""
ROWS = "INSERT INTO control VALUES (1, 0); INSERT INTO rewritten SELECT g, 0 FROM generate_series(1, 5000) g; INSERT INTO loaded (port) VALUES ('A')"
CHANGES = ["UPDATE control SET n = n + 1"] * 10 + [
    f"ALTER TABLE loaded SET (tidemark.accepts_ids = {it})" for it in ("on", "off")
]
CHANGES += ["DELETE FROM rewritten WHERE id = 2", "ALTER TABLE rewritten ALTER n TYPE text"] + [
    "DELETE FROM rewritten WHERE id = 3",
    "ALTER TABLE rewritten ALTER n TYPE int USING n::int",
]


def versions_after_restore(changes):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        tidemark(folder, "restore", saved).check_returncode()
        a = connect(sites["A"])
        for change in changes:
            sql(a, change)
        return {
            it: sql(a, f"SET tidemark.scope = 'own'; SELECT _version FROM {it} WHERE id = 1")[0][0]
            for it in ("control", "rewritten", "loaded")
        }


with tempfile.TemporaryDirectory() as tmp:
    with cluster(TOML, "--memory", "128") as (folder, sites):
        sql(connect(sites["A"]), SCHEMA)
        sql(connect(sites["A"]), ROWS)
        tidemark(folder, "backup", saved := f"{tmp}/saved").check_returncode()
    first, second = versions_after_restore(CHANGES), versions_after_restore([])
lowered = {it: first[it] - second[it] for it in first if second[it] <= first[it]}
if "control" in lowered:
    not_staged(f"the control went from {first} to {second}")
verdict(bool(lowered), f"the second restore's versions are below the first's by {lowered}")
