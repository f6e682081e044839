"""While a few rows of 64 MB are in a table's change feed, `check` fails on a healthy, idle cluster, and blames its nodes.

Class: promise
Promise: docs/runbook-data.md: `check` compares all copies. docs/limits.md allows such rows. The error says "down or behind".
Cause: `Reader::seek_wanted_tick`, under `read_feed` in crates/core/src/site, whose binary search loads a whole page of the feed,
  here one row, at each of its steps. The thread `compare` was seen to compute for over 7 s with one such row. A round ends after about
  4 s (`Walk::begin_round`, crates/core/src/compare/walk.rs), and the questions that have timed out still queue before the next tries.
Right outcome: `check` passes, as in the control with narrow rows. It depends on the machine's speed.
"""

import time

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[standby]\nA = "B"\n'


def check(repeats):
    with cluster(TOML, "--memory", "1280") as (folder, sites):
        connection, value = connect(sites["A"]), f"repeat('abcd', {repeats})"
        sql(connection, "CREATE TABLE bills (port text, id int, front text, back text, PRIMARY KEY (port, id))")
        sql(connection, "INSERT INTO bills SELECT 'A', -g FROM generate_series(1, 20000) g")
        for k in range(2):
            sql(
                connection,
                f"INSERT INTO bills VALUES ('A', {k}, {value}, {value})",
            )
            time.sleep(1)
        began, done = time.monotonic(), tidemark(folder, "check")
        return done.returncode, round(time.monotonic() - began), " ".join(done.stdout.split())


if (control := check(1))[0]:
    not_staged(f"the control got {control}")
code, seconds, said = check(8_000_000)
verdict(code != 0, f"check exits with {code} after {seconds} s: {said}. The control passed in {control[1]} s")
