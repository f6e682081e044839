"""A leader panics if the placement changes while a block waits that a window has had no room for.

Class: progress
Cause: the new plan's scheduler counted that block as waiting, but not as left behind. When it ended, that count fell below zero.
Right outcome: each `apply` ends, both nodes live, and the blocks go on.
"""

import collections
import contextlib
import threading
import time
from pathlib import Path

import psycopg2
from _limits import becomes, patiently
from defaults import attempt, cluster, connect, is_alive, not_staged, sql, status, tidemark, verdict

CLUSTER = """
sites = { A = 1, B = 1 }
links = { A = { B = 40 } }
copies.sailings = { A = ["B"], B = ["A"] }
copies.notes = { %s }
settings = { lanes = "on", late_tables = ["sailings"] }
"""
SCHEMA = """
CREATE TABLE sailings (port text, k int, free int, PRIMARY KEY (port, k));
CREATE TABLE notes (port text, k int, PRIMARY KEY (port, k))"""
FREE = "SELECT free FROM sailings WHERE port = '%s' AND k = 1"
has_ended, counts = threading.Event(), collections.Counter()


def keep_booking(site, partner):
    with contextlib.suppress(psycopg2.Error), contextlib.closing(connect(sites[site])) as connection:
        while not has_ended.is_set():
            try:
                sql(connection, "BEGIN"), sql(connection, FREE % partner)
                # The first snapshots may be from before the row was made.
                for (free,) in (found := sql(connection, FREE % site)):
                    sql(connection, f"UPDATE sailings SET free = {free - 1} WHERE port = '{site}' AND k = 1")
                sql(connection, "COMMIT"), counts.update(booked=len(found))
            except psycopg2.Error:
                sql(connection, "ROLLBACK")


def has_had_windows():
    return status(folder, "A")["nodes"][0]["lanes"]["window_commits"] > 20


with cluster(CLUSTER % "") as (folder, sites):
    patiently(sites["A"], SCHEMA)
    for site in "AB":
        becomes(lambda site=site: attempt(connect(sites[site]), f"INSERT INTO sailings VALUES ('{site}', 1, 1000000)") == 1, 30)
    for pair in ["AB"] * 40 + ["BA"] * 2:
        threading.Thread(target=keep_booking, args=pair, daemon=True).start()
    becomes(has_had_windows, 60) or not_staged("the blocks get no windows")
    for step in range(4):
        (path := Path(folder).with_name("next.toml")).write_text(CLUSTER % ('A = ["B"]' * (step % 2 == 0)))
        if tidemark(folder, "apply", path, "--timeout", "30").returncode:
            break
        counts["applied"] += 1
        time.sleep(1)
    booked = counts["booked"]
    goes_on = becomes(lambda: counts["booked"] > booked, 20)
    dead = [site for site in "AB" if not is_alive(sites[site]["nodes"][0])]
    has_ended.set()
verdict(bool(dead) or counts["applied"] < 4 or not goes_on, f"dead: {dead}; {dict(counts)}")
