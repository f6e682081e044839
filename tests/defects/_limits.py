"""What the scripts about documented limits share."""

import contextlib
import json
import os
import subprocess
import tempfile
import time

import psycopg2
from defaults import BIN, attempt, connect, failed, sql, tidemark


def said(done):
    return " ".join((done.stdout + done.stderr).split())


def must(folder, *words):
    if (done := tidemark(folder, *words)).returncode:
        failed(f"{words}: {said(done)[-400:]}")
    return done


def becomes(is_so, limit):
    deadline = time.monotonic() + limit
    while not is_so():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def patiently(site, text, limit=20):
    """The answer or the SQLSTATE, once it is no passing refusal, or else the last of those."""
    deadline, answer = time.monotonic() + limit, None
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.OperationalError), contextlib.closing(connect(site, connect_timeout=3)) as connection:
            if (answer := attempt(connection, text)) not in (None, "55T01", "55T02", "55T03", "40003", "57014", "57P03"):
                break
        time.sleep(0.2)
    return answer


def up(folder):
    must(folder, "up", "--detach", "--stop-with", str(os.getpid()))
    return json.load(open(f"{folder}/endpoints.json"))["sites"]


def check(url, *options):
    return subprocess.run([BIN, "restore", url, "--check", *options], capture_output=True, text=True)


def saved_position(connection, url, *options):
    """The connection's position, once it can be restored."""
    at = sql(connection, "SHOW tidemark.position")[0][0]
    if not becomes(lambda: check(url, "--until", at, *options).returncode == 0, 25):
        failed(f"not saved: {said(check(url, '--until', at, *options))}")
    return at


@contextlib.contextmanager
def restored(url, *options):
    """Yields the outcome of `restore URL`, and the new cluster's sites or None."""
    with tempfile.TemporaryDirectory() as tmp:
        done = tidemark(f"{tmp}/new", "restore", url, "--no-start", *options)
        try:
            yield done, None if done.returncode else up(f"{tmp}/new")
        finally:
            tidemark(f"{tmp}/new", "down")


def load(folder, table, name, text, *options):
    with open(f"{folder}/{name}", "w") as file:
        file.write(text)
    return tidemark(folder, "load", table, file.name, *options)
