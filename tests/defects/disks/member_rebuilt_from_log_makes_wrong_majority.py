"""A wrong leader and a member that was rebuilt from its log still outvote the sound member, whose last good copy is then destroyed.

Class: lost
Promise: P71; docs/failures.md: "a rebuilt node and its source outvote nobody until a pass has found all the site's nodes to agree".
Cause: only a snapshot carries `lineage`. Until the log is first trimmed, an empty member gets the leader's cached entries instead.
Right outcome: the difference is reported, and the sound member keeps its row. With `control`, no member is wiped.
"""

import contextlib
import os
import re
import sys
import time

import psycopg2
from _limits import becomes, must, patiently, said
from defaults import attempt, cluster, connect_node, failed, leader, not_staged, tidemark, verdict


def change_memory(pid, old, new):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, mode, *_ in map(str.split, open(f"/proc/{pid}/maps")):
            start, end = (int(it, 16) for it in span.split("-"))
            if mode == "rw-p" and end - start < 1 << 29:
                with contextlib.suppress(OSError):
                    for found in re.finditer(old, os.pread(memory.fileno(), end - start, start)):
                        os.pwrite(memory.fileno(), new, start + found.start())


def read(node):
    """The node's value, once it serves one."""
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.OperationalError), contextlib.closing(connect_node(site, node, 40)) as connection:
            if isinstance(rows := attempt(connection, "SELECT body FROM notes WHERE owner = 'A'"), list) and rows:
                return rows[0][0]
        time.sleep(0.2)
    return failed(f"{node['name']} does not serve")


def finds_difference():
    reports.append(said(tidemark(folder, "check")))
    return "MISMATCH" in reports[-1] or read(wrong) == read(sound)


with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    site, reports = sites["A"], []
    patiently(site, "CREATE TABLE notes (owner text PRIMARY KEY, body text) WITH (tidemark.owner_column = owner)")
    patiently(site, "INSERT INTO notes VALUES ('A', 'the right value')")
    [read(node) for node in site["nodes"]]
    time.sleep(1)
    wrong = leader(folder, "A", site["nodes"])
    rebuilt, sound = (node for node in site["nodes"] if node != wrong)
    try:
        change_memory(wrong["pid"], b"the right value", b"the wrong value")
    except PermissionError:
        not_staged("this system does not let a process change another's memory")
    if (read(wrong), read(sound)) != ("the wrong value", "the right value"):
        not_staged("the row was not changed")
    if "control" not in sys.argv:
        for fault in ("kill", "wipe", "start"):
            must(folder, "fault", fault, rebuilt["name"])
    read(rebuilt)
    if leader(folder, "A", site["nodes"]) != wrong:
        not_staged("another node has taken the lead")
    if not becomes(finds_difference, 60):
        failed(f"no check finds the difference: {reports[-1]}")
    if "agrees against" in reports[-1]:
        becomes(lambda: read(wrong) == read(sound), 60)
    seen = read(sound)
verdict(seen != "the right value", f"the sound {sound['name']} has {seen}, after: {reports[-1]}")
