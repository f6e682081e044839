"""A sound row whose NOT NULL column has a composite value with a NULL field is said to break that constraint, and must be "deleted".

`upgrade` lists it under "Change or delete them". `restore --accept` keeps all of the owner's rows closed for it, and `SET NOT NULL`
fails with 23502. INSERT takes such a value, since it is not NULL itself. After `ADD ATTRIBUTE`, every older row is named.

Class: wrong. The operator is told to change or delete good data, and a port's rows stay closed until that is done.
Promise: docs/upgrading.md: it lists "rows that break" a constraint. docs/backups.md: `--accept` refuses only such rows.
Cause: crates/sql/src/run/rule.rs, `breaches`, and crates/sql/src/ddl/column.rs try the constraint as `column IS NOT NULL`. For a composite
value that means that no field is NULL.
Right outcome: all three pass, as in the control, where the address has a flat.
"""

import os
import tarfile
import tempfile
import time
from pathlib import Path

import defaults
from _continuous import sites_of
from _takeover import patiently
from defaults import cluster, not_staged, tidemark, verdict

STORED = Path(defaults.__file__).resolve().parents[1] / "stored/d35c3701-spoilt.tar.xz"
SITES = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 6 }\n"


def fill(site, flat):
    patiently(site, "CREATE TYPE address AS (street text, flat text)")
    for table, rule in {"shippers": "NOT NULL", "agents": ""}.items():
        patiently(site, f"CREATE TABLE {table} (port text, id integer, office address {rule}, PRIMARY KEY (port, id))")
        if (made := patiently(site, f"INSERT INTO {table} VALUES ('A', 1, ROW('Quay 4', {flat}))")) != 1:
            not_staged(f"the insert gave {made}")


def complaints(flat):
    with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED) as archive:
        archive.extractall(tmp)
        old = f"{tmp}/data"
        tidemark(old, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
        try:
            fill(sites_of(old)["A"], flat)
            found = [f"upgrade: {line.strip()}" for line in tidemark(old, "upgrade").stdout.splitlines() if "shippers" in line]
        finally:
            tidemark(old, "down")
        with cluster(SITES + '[report_copies.shippers]\nA = ["B"]\n') as (folder, sites):
            fill(sites["A"], flat)
            if patiently(sites["A"], "ALTER TABLE agents ALTER office SET NOT NULL") == "23502":
                found.append("SET NOT NULL: 23502")
            time.sleep(1), tidemark(folder, "fault", "kill", "A"), time.sleep(3)
            tidemark(folder, "backup", f"{tmp}/rescue", "--without", "A").check_returncode()
        with cluster(SITES) as (folder, _):
            if (done := tidemark(folder, "restore", f"{tmp}/rescue", "--accept")).returncode:
                found.append(f"restore --accept: {' '.join(done.stderr.split('error: ')[-1].split())[:160]}")
    return found


if control := complaints("'2b'"):
    not_staged(f"the control: {control}")
found = complaints("NULL")
verdict(bool(found), found)
