"""What the scripts about continuous backups share."""

import contextlib
import json
import os
import subprocess
import tempfile
import time

from defaults import BIN, not_staged, sql, tidemark


@contextlib.contextmanager
def store():
    """Yields a folder for backups, and its URL."""
    with tempfile.TemporaryDirectory() as tmp:
        os.mkdir(f"{tmp}/store")
        yield f"{tmp}/store", f"file://{tmp}/store"


def said(done):
    return " ".join((done.stdout + done.stderr).split())


def position(connection):
    return sql(connection, "SHOW tidemark.position")[0][0]


def check(url, *options):
    return subprocess.run([BIN, "restore", url, "--check", *options], capture_output=True, text=True)


def becomes(is_so, limit, pause=0.3):
    deadline = time.monotonic() + limit
    while not is_so():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True


def is_saved(url, at, *options, limit=20):
    """Waits until the position can be restored."""
    return becomes(lambda: check(url, "--until", at, *options).returncode == 0, limit)


def sites_of(folder):
    return json.load(open(f"{folder}/endpoints.json"))["sites"]


@contextlib.contextmanager
def restored(url, *options):
    """Yields the outcome of `restore URL`, the new folder, and its sites or None."""
    with tempfile.TemporaryDirectory() as tmp:
        folder = f"{tmp}/new"
        done = tidemark(folder, "restore", url, "--no-start", *options)
        try:
            is_made = os.path.exists(f"{folder}/resolved-cluster.toml")
            if is_made:
                tidemark(folder, "up", "--detach", "--stop-with", str(os.getpid())).check_returncode()
            yield done, folder, sites_of(folder) if is_made else None
        finally:
            tidemark(folder, "down")


def apply(folder, toml, *options):
    with open(f"{folder}/../next.toml", "w") as file:
        file.write(toml)
    return tidemark(folder, "apply", f"{folder}/../next.toml", *options)


@contextlib.contextmanager
def store_down_for(path, site):
    """Meanwhile every read and write of that site's part of the store fails."""
    (history,) = os.listdir(path)
    part, aside = f"{path}/{history}/{site}", f"{path}/../{site}.aside"
    os.rename(part, aside)
    try:
        open(part, "x").close()
    except OSError:
        not_staged("the site saved an object just as its folder was moved")
    try:
        yield
    finally:
        os.remove(part)
        os.rename(aside, part)
