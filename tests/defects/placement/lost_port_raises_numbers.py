#!/usr/bin/python3
"""Retiring a lost port raises the `_version` of its rows, and every `seq` of its feeds, by 2^34, although nothing has changed them.

That keeps the port's numbers from being given again: heir_reuses_lost_versions.py and heir_reuses_lost_feed_numbers.py must go on passing.
Promises: `_version` rises by one with each transaction that changes a row (P22), and `seq` counts 1, 2, 3 (P29). A consumer gets `55T04` only for what is gone (P30).
"""
from common import *

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[copies.slots]\nB = ['A']\n"
VERSION = "SELECT _version FROM slots WHERE port = 'B'"
with cluster(TOML, "--memory", "128") as (folder, sites):
    heir, lost = connect(sites["A"]), connect(sites["B"])
    for connection in heir, lost:
        sql(connection, "SET statement_timeout = '60s'")
    sql(lost, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
    sql(lost, "INSERT INTO slots VALUES ('B', 1, 10)")
    deadline = time.monotonic() + 60
    while attempt(heir, VERSION) != [(1,)]:
        if time.monotonic() > deadline:
            not_staged("the row did not reach the copy")
        time.sleep(0.1)
    tidemark(folder, "fault", "kill", "B").check_returncode()
    if not any(tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept").returncode == 0 for _ in range(3)):
        not_staged("B was not retired")
    sql(heir, "UPDATE slots SET free = 3 WHERE port = 'B'")
    seen = sql(heir, VERSION), attempt(heir, "SELECT seq FROM tidemark.changes('slots', 'B', 1, 10)")
    verdict(seen != ([(2,)], [(2,)]), f"after the row's second change, its `_version` is {seen[0]}, and the feed after 1 gives {seen[1]}")
