"""A cluster that has come from format 10, and has had no `upgrade`. A, B and C are left of those in tests/stored/cluster.toml."""

import contextlib
import os
import pathlib
import tarfile
import tempfile

from _continuous import sites_of
from _limits import must
from defaults import tidemark

STORED = pathlib.Path(__file__).resolve().parents[1] / "stored"
# The consent that `retire --lost` needs in such a cluster.
OLD_IDS = "--give-up-request-ids"


@contextlib.contextmanager
def cluster_from_format_10():
    with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED / "d253b174.tar.xz") as archive:
        archive.extractall(tmp, [it for it in archive if it.name.startswith("continuous")])
        folder, saved = f"{tmp}/old", f"{tmp}/continuous"
        must(folder, "restore", f"file://{saved}/saved", "--key-file", f"{saved}/backup.key", "--no-start")
        must(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid()))
        try:
            yield folder, sites_of(folder)
        finally:
            tidemark(folder, "down")
