"""The `restore` of 9dc97aed takes a later release's backup, leaves out its triggers and publications without a word, and reports
success. The restored cluster then oversells.

Class: wrong
Promise: docs/backups.md: `restore` "lists what is missing and exits non-zero", and an earlier program "that would leave things
out" is refused.
Cause: the manifest's format stayed as it was when the dump gained kinds of object, and a program passes over those that it does
not know.
Right outcome: the manifest names a later format than that release's own backup does, which is the last that it reads. If
TIDEMARK_OLD is that release's program, it must refuse the folder too.
"""

import json
import os
import subprocess
import tarfile
import tempfile
from pathlib import Path

from defaults import cluster, connect, sql, tidemark, verdict

SCHEMA = """CREATE TABLE bookings (id integer PRIMARY KEY);
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'sold out'; END $$;
CREATE TRIGGER capacity BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION refuse()"""

with tarfile.open(Path(__file__).parents[2] / "stored/9dc97aed-role.tar.xz") as archive:
    last_known = json.load(archive.extractfile("backup/manifest.json"))["format"]
with tempfile.TemporaryDirectory() as tmp, cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    sql(connect(sites["A"]), SCHEMA)
    tidemark(folder, "backup", f"{tmp}/monday").check_returncode()
    named = json.loads(Path(tmp, "monday/manifest.json").read_text())["format"]
    is_taken = named <= last_known
    if earlier := os.environ.get("TIDEMARK_OLD"):
        is_taken = subprocess.run([earlier, "restore", f"{tmp}/monday", "--check"], check=False).returncode == 0
verdict(is_taken, f"the backup is in format {named}, and 9dc97aed reads up to {last_known}")
