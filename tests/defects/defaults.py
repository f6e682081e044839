"""What the scripts share that run with default settings, as new ones should. common.py adds a scope and options to them."""

import contextlib
import json
import os
import resource
import subprocess
import tempfile
from pathlib import Path

from common import (
    BIN,
    attempt,
    connect,
    connect_node,
    failed,
    is_alive,
    leader,
    not_staged,
    restart_with,
    seconds_until_write,
    sql,
    status,
    verdict,
)

__all__ = [
    "BIN",
    "LOST",
    "attempt",
    "cap_memory",
    "cluster",
    "connect",
    "connect_node",
    "failed",
    "is_alive",
    "leader",
    "not_staged",
    "restart_with",
    "seconds_until_write",
    "sql",
    "status",
    "tidemark",
    "verdict",
]

# The consent that `retire` needs for a port that cannot hand over.
LOST = ["--lost"]


@contextlib.contextmanager
def cluster(toml, *options):
    """Yields the folder and endpoints.json's sites of a new cluster, and stops it afterwards."""
    with tempfile.TemporaryDirectory() as tmp:
        file, folder = Path(tmp, "cluster.toml"), f"{tmp}/data"
        file.write_text(toml)
        if (started := tidemark(folder, "up", file, "--detach", "--stop-with", str(os.getpid()), *options)).returncode:
            print(started.stderr, flush=True)
            started.check_returncode()
        try:
            yield folder, json.loads(Path(folder, "endpoints.json").read_text())["sites"]
        finally:
            tidemark(folder, "down")


def tidemark(folder, *words, **options):
    return subprocess.run([BIN, *words, "--dir", folder], capture_output=True, text=True, **options)


def cap_memory(node):
    """For a script that watches a node outgrow its budget, in case it is too late to stop it. Returns the node."""
    resource.prlimit(node["pid"], resource.RLIMIT_DATA, (16 << 30, 16 << 30))
    return node
