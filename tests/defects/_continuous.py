"""What the scripts about continuous backups share."""

import contextlib
import ctypes
import json
import os
import re
import socket
import subprocess
import tempfile
import time

from defaults import BIN, not_staged, sql, status, tidemark

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += AHEAD;
    return result;
}
"""


def clock_ahead(folder, seconds):
    """The environment under which a program's wall clock is so far ahead."""
    shim = f"{folder}/../ahead{seconds}.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DAHEAD={seconds}", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
    return {"LD_PRELOAD": shim}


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


def await_saved(url, connection, *options):
    """Returns the connection's position, once that can be restored."""
    if not is_saved(url, at := position(connection), *options):
        not_staged(said(check(url, "--until", at, *options)))
    return at


def await_bases(url, connection, write):
    """Runs `write` until its position can be restored, which after a removal takes a new base of every site."""

    def can_be_restored():
        sql(connection, write)
        return is_saved(url, position(connection), limit=5)

    if not becomes(can_be_restored, 90):
        not_staged(said(check(url)))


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
                started = tidemark(folder, "up", "--detach", "--stop-with", str(os.getpid()))
                assert started.returncode == 0, said(started)
            yield done, folder, sites_of(folder) if is_made else None
        finally:
            tidemark(folder, "down")


def apply(folder, toml, *options):
    with open(f"{folder}/../next.toml", "w") as file:
        file.write(toml)
    return tidemark(folder, "apply", f"{folder}/../next.toml", *options)


def give_free_addresses(copy):
    """Lets a copy of a cluster's folder run beside it. On a machine of its own, it could keep its addresses."""
    with contextlib.ExitStack() as probes:

        def free_address(_):
            return f"127.0.0.1:{probes.enter_context(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"

        text = re.sub(r"127\.0\.0\.1:\d+", free_address, open(f"{copy}/resolved-cluster.toml").read())
    with open(f"{copy}/resolved-cluster.toml", "w") as file:
        file.write(text)


def exchange(one, other):
    """Swaps two paths in one step."""
    if ctypes.CDLL(None).renameat2(-100, one.encode(), -100, other.encode(), 2):
        not_staged(f"{one} cannot be exchanged")


@contextlib.contextmanager
def store_down_for(path, site):
    """Meanwhile every read and write of that site's part of the store fails."""
    (history,) = os.listdir(path)
    part, aside = f"{path}/{history}/{site}", f"{path}/../{site}.aside"
    open(aside, "x").close()
    exchange(part, aside)
    try:
        yield
    finally:
        exchange(part, aside)
        os.remove(aside)


def outlast_log(folder, site, connection, write):
    """Runs `write`, with a long text for its {}, until the site's one node has dropped all that is in its log now."""

    def entry(which):
        return status(folder, site)["nodes"][0][which]

    def has_dropped():
        sql(connection, write.format(os.urandom(250_000).hex()))
        return entry("log_first") > last + 1

    last = entry("log_last")
    if not becomes(has_dropped, 90):
        not_staged("the log was not trimmed")
