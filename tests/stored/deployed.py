#!/usr/bin/python3
"""A deployed cluster with a past: `apply` has changed a setting and added a port, and another port has retired. See README.md.

usage: tests/stored/deployed.py make|open PROGRAM ARCHIVE.tar.xz
"""

import contextlib
import fcntl
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM, ARCHIVE = (Path(word).resolve() for word in sys.argv[2:])
ENVIRONMENT = os.environ | {"TIDEMARK": str(PROGRAM), "TIDEMARK_DIR": "prod/operator"}
ENVIRONMENT["TIDEMARK_ACCEPT_RISK"] = "no-spare-copy,small-memory"
# The files must stay as they are, and so must their addresses. Each archive has a loopback address of its own.
HOST = f"127.83.{int(ARCHIVE.name[:2], 16)}.1"
NODES = {}


def make():
    run(PROGRAM, "deploy", cluster_file("ABC"), "--out", "prod", "--memory", "128", "--data-dir", "data")
    install("ABC")
    psql("A", "CREATE TABLE slots (port text, id int, PRIMARY KEY (port, id))")
    run(PROGRAM, "apply", cluster_file("ABC", 'lanes = "on"'))
    subprocess.run([PROGRAM, "apply", cluster_file("ABCD", 'lanes = "on"'), "--timeout", "3"], env=ENVIRONMENT, check=False)
    install("D")
    run(PROGRAM, "apply", "cluster.toml")
    for site in "ABCD":
        psql(site, f"INSERT INTO slots SELECT '{site}', i FROM generate_series(1, 10) i")
    run(PROGRAM, "retire", "C", "--heir", "B", "--yes")
    stop()
    with tarfile.open(ARCHIVE, "w:xz", preset=9) as archive:
        for part in "prod/operator", "etc", "data":
            archive.add(part, filter=lambda entry: None if Path(entry.name).name.startswith("LOG") else entry)


def open_whole():
    run("tar", "-xf", ARCHIVE)
    run("cc", "-shared", "-fPIC", HERE / "../../crates/tidemark/tests/stored/calendar.c", "-o", "calendar.so")
    made_at = max(path.stat().st_mtime for path in Path("data").rglob("*"))
    ENVIRONMENT.update(LD_PRELOAD=str(Path("calendar.so").resolve()), CALENDAR_SHIFT=str(int(made_at + 60 - time.time())))
    for _ in "before the upgrade is finished", "after":
        start("ABD")
        said = run(PROGRAM, "each", "UPDATE slots SET id = id")
        counts = {line[0]: line.split()[-1] for line in said.splitlines() if "UPDATE" in line}
        assert counts == {"A": "10", "B": "20", "D": "10"}, said
        run(PROGRAM, "check")
        run(PROGRAM, "upgrade")
        stop()


def cluster_file(sites, setting=""):
    def node(site):
        kinds = enumerate(("client", "peer", "admin"), 65100 + 3 * ord(site))
        return ", ".join(f'{kind} = "{HOST}:{port}"' for port, kind in kinds)

    lines = ["[sites]", *(f"{site} = [{{ {node(site)} }}]" for site in sites), "[links]"]
    lines += [f"{one}.{other} = 20" for one in sites for other in sites if one < other]
    lines += ["[copies.slots]", 'B = ["A"]', "[settings]", 'admin_sites = ["A", "B"]', setting]
    Path("cluster.toml").write_text("\n".join(lines))
    return "cluster.toml"


def psql(site, text):
    dsn = json.loads(Path("prod/operator/endpoints.json").read_text())["sites"][site]["dsn"]
    run("psql", dsn, "-c", text, cwd="prod/operator")


def install(sites):
    Path("etc").mkdir(exist_ok=True)
    for site in sites:
        run("cp", "-a", f"prod/nodes/{site}-1", "etc")
    start(sites)


def start(sites):
    NODES.update({site: subprocess.Popen(["sh", f"etc/{site}-1/start"], env=ENVIRONMENT) for site in sites})


def stop():
    while NODES:
        _, node = NODES.popitem()
        node.terminate()
        node.wait()


def run(*words, cwd=None):
    """Repeats the command while the nodes start."""
    deadline = time.monotonic() + 120
    while (done := subprocess.run(words, env=ENVIRONMENT, cwd=cwd, capture_output=True, text=True, check=False)).returncode:
        stopped = [site for site, node in NODES.items() if site != "C" and node.poll() is not None]
        assert not stopped and time.monotonic() < deadline, f"stopped: {stopped}; {words}: {done.stdout}{done.stderr}"
        time.sleep(0.5)
    return done.stdout


with open(Path("/tmp", f"tidemark-{HOST}.lock"), "a") as lock, tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    fcntl.flock(lock, fcntl.LOCK_EX)
    try:
        {"make": make, "open": open_whole}[sys.argv[1]]()
    finally:
        stop()
