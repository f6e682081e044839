"""In a cluster of format 10, `backup --without B` has B's write from a copy, but not its request id. After a restore the repeat runs again.

Class: wrong
Promise: P73, a transaction with a request id takes effect at most once.
Cause: in that format an id never leaves its site. Receipts need format 11.
Right outcome: the repeat does not add its weight again. No cluster works in format 10 any more, so a backup is also made to look as one of
that format does. The restore of either must be refused before any effect, unless the operator gives the ids up.
"""

import hashlib
import json
import os
import pathlib
import shutil
import tarfile
import tempfile

from _continuous import sites_of
from _limits import becomes, must, patiently
from defaults import cluster, not_staged, tidemark, verdict

STORED = pathlib.Path(__file__).resolve().parents[2] / "stored"
ROW = "port = 'B' AND id = -1"
ADD = f"SET tidemark.request_id = 'weigh'; UPDATE cargo SET weight = weight + 1 WHERE {ROW}"
WEIGHT = f"SELECT weight FROM cargo WHERE {ROW}"


def without_receipts(backup, copy):
    folder = pathlib.Path(shutil.copytree(backup, copy))
    manifest = json.loads((folder / "manifest.json").read_text())
    manifest.pop("untraced_until", None)
    manifest["request_ids"] = [it for it in manifest.get("request_ids", []) if it["file"].count("-") == 1]
    text = json.dumps(manifest).encode()
    (folder / "manifest.json").write_bytes(text)
    others = (folder / "SHA256SUMS").read_text().partition("\n")[2]
    (folder / "SHA256SUMS").write_text(f"{hashlib.sha256(text).hexdigest()}  manifest.json\n{others}")
    return copy


with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED / "d253b174.tar.xz") as archive:
    archive.extractall(tmp, [it for it in archive if it.name.startswith("continuous")])
    old, saved = f"{tmp}/old", f"{tmp}/continuous"
    must(old, "restore", f"file://{saved}/saved", "--key-file", f"{saved}/backup.key", "--no-start")
    must(old, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid()))
    try:
        sites = sites_of(old)
        patiently(sites["B"], "INSERT INTO cargo (port, id, weight) VALUES ('B', -1, 0)", 60), patiently(sites["B"], ADD, 60)
        becomes(lambda: patiently(sites["C"], WEIGHT) == [(1,)], 60) or not_staged("C has no copy")
        must(old, "fault", "kill", "B"), must(old, "backup", f"{tmp}/rescue", "--without", "B")
    finally:
        tidemark(old, "down")
    with cluster((STORED / "cluster.toml").read_text()) as (folder, sites):
        if "--give-up-request-ids" not in str(said := tidemark(folder, "restore", f"{tmp}/rescue")):
            verdict(True, f"a backup from just after format 10 is not refused: {said}")
        tidemark(folder, "restore", f"{tmp}/rescue", "--give-up-request-ids"), must(folder, "restore", "--accept")
        patiently(sites["B"], WEIGHT, 60) == [(1,)] or not_staged("the row is not back")
        repeat, weight = patiently(sites["B"], ADD, 60), patiently(sites["B"], WEIGHT, 60)
    older = without_receipts(f"{tmp}/rescue", f"{tmp}/older")
    with cluster((STORED / "cluster.toml").read_text()) as (folder, sites):
        said = tidemark(folder, "restore", older)
        tables = patiently(sites["B"], "SET tidemark.max_lag = 0; SELECT FROM pg_tables WHERE tablename = 'cargo'", 60)
        if tables or "--give-up-request-ids" not in str(said):
            verdict(True, f"a backup with B's writes and without their ids is not refused: {said}")
        tidemark(folder, "restore", older, "--give-up-request-ids"), must(folder, "restore", "--accept")
        given_up = patiently(sites["B"], WEIGHT, 60)
verdict(
    weight != [(1,)] or given_up != [(1,)],
    f"the repeat gets {repeat}, the weight is {weight}, and with the ids given up {given_up}",
)
