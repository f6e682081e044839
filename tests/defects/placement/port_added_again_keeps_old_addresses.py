#!/usr/bin/python3
"""Adding a port is undone while another site is away, so the undo is cut short. The port is added again, and no client can reach it.

Cause: the first try's nodes still ran at the first try's addresses, and `apply` took them for the new ones. Correct: the port serves at its endpoint.
"""

import json
import time

from common import cluster, connect, not_staged, seconds_until_write, sql, tidemark, verdict

OLD = '[sites]\nA = 1\nB = 1\nD = 1\n[links]\nA = { B = 20, D = 20 }\nB = { D = 20 }\n[copies.t]\nA = ["B"]\n'
NEW = (
    OLD.replace("D = 1\n", "D = 1\nC = 1\n")
    .replace("[links]\n", "[links]\nC = { A = 20, B = 20, D = 20 }\n")
    .replace('["B"]', '["B", "C"]')
)

with cluster(OLD, "--memory", "128") as (folder, sites):
    sql(
        connect(sites["A"]),
        "CREATE TABLE t (owner text, id integer, PRIMARY KEY (owner, id)); INSERT INTO t SELECT 'A', g FROM generate_series(1, 100) g",
    )
    open(file := f"{folder}/../new.toml", "w").write(NEW)
    tidemark(folder, "fault", "kill", "B", check=True)
    tidemark(folder, "apply", file, "--timeout", "4")
    if "Undo change" not in tidemark(folder, "apply", f"{folder}/../cluster.toml", "--timeout", "4").stdout:
        not_staged("nothing was undone")
    tidemark(folder, "fault", "start", "B", check=True)
    time.sleep(3)
    added = tidemark(folder, "apply", file, "--timeout", "40")
    took = seconds_until_write(json.load(open(f"{folder}/endpoints.json"))["sites"]["C"], "INSERT INTO t VALUES ('C', 1)", 15)
    verdict(
        added.returncode != 0 or took is None,
        f"apply ended with {added.returncode}; C serves at its endpoint: {took is not None}",
    )
