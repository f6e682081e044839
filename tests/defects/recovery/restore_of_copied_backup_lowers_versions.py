"""Of two restores from two copies of one backup, the second gives a lower `_version` than the first has reached.

Class: promise
Promise: docs/backups.md: a restored row's `_version` "is above every version that it had ... in an earlier restore of this backup".
Cause: restores are counted in the backup's folder, and the end of `accepts_ids` raises versions by more than the backup's age does.
journal/bugs/second_restore_lowers_versions.md has why the time cannot make up for that.
Right outcome: the second restore's version is the higher.
"""

import shutil
import tempfile

from defaults import cluster, connect, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"


def version_after_restore(backup, *settings):
    with cluster(TOML, "--memory", "128") as (folder, sites):
        tidemark(folder, "restore", backup).check_returncode()
        a = connect(sites["A"])
        for setting in settings:
            sql(a, f"ALTER TABLE loaded SET (tidemark.accepts_ids = {setting})")
        return sql(a, "SELECT _version FROM loaded")[0][0]


with tempfile.TemporaryDirectory() as tmp:
    with cluster(TOML, "--memory", "128") as (folder, sites):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE loaded (id bigserial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
        sql(a, "INSERT INTO loaded (port) VALUES ('A')")
        tidemark(folder, "backup", f"{tmp}/saved").check_returncode()
    shutil.copytree(f"{tmp}/saved", f"{tmp}/copy")
    first, second = version_after_restore(f"{tmp}/saved", "on", "off"), version_after_restore(f"{tmp}/copy")
verdict(second <= first, f"the first restore has reached {first}, and the second gives {second}")
