"""Under "carry", a port that replans without its lost eager peer can no longer do so once its own leader has changed.

Class: hang
Promise: a failover never changes what a site promises. docs/outages.md states the exception.
Cause: a new leader lifts the standing fences, and the lost peer can grant no others.
Right outcome: the replan commits under the next leader too.
"""

import time

from defaults import attempt, cluster, connect, connect_node, leader, not_staged, sql, status, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 3\nC = 1\nD = 1
[links]\nA = { B = 10, C = 10, D = 10 }\nB = { C = 10, D = 10 }\nC = { D = 10 }
[copies.berths]\nA = ["B"]\nB = ["A"]\n[copies.sailings]\nA = ["B"]\nB = ["A"]
[settings]\norder = ["A", "B", "C", "D"]\noutages = "carry"\nlate_tables = ["sailings"]\n"""
REPLAN = "UPDATE berths SET n = n + 1 WHERE port = 'B'"


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_true


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b, nodes = connect(sites["A"]), connect(sites["B"]), sites["B"]["nodes"]
    for table in ("berths", "sailings"):
        sql(b, f"CREATE TABLE {table} (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)")
        sql(b, f"INSERT INTO {table} VALUES ('B', 0)")
    sql(a, "INSERT INTO sailings VALUES ('A', 0)")
    for _ in range(30):
        for _ in range(5):
            attempt(a, "UPDATE sailings SET n = (SELECT n FROM berths WHERE port = 'B') WHERE port = 'A'")
        attempt(b, REPLAN)
    tidemark(folder, "fault", "kill", sites["A"]["nodes"][0]["name"], check=True)
    if not comes_true(lambda: sql(b, "SELECT 1 FROM tidemark.copies WHERE suspended::text LIKE '%A%'"), 20):
        not_staged("A was not suspended")
    if not comes_true(lambda: attempt(b, REPLAN) == 1, 20):
        not_staged("no replan committed without A")
    first = status(folder, "B")["leader"]
    tidemark(folder, "fault", "kill", first, check=True)
    b = connect_node(sites["B"], leader(folder, "B", [node for node in nodes if node["name"] != first]))
    goes_on = comes_true(lambda: attempt(b, REPLAN) == 1, 8)
    verdict(not goes_on, f"under the next leader, a replan gets {attempt(b, REPLAN)}")
