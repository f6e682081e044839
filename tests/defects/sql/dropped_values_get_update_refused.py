#!/usr/bin/python3
"""An UPDATE reads a row's dropped values, and writes them again. So it gets 54000 although all that a client can see of the rows is small.

Promise: a transaction may write at least 100,000 rows or 32 MiB (P8).
"""
import time
from common import attempt, cluster, connect, not_staged, sql, verdict


def run(connection, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53200", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


with cluster("[sites]\nA = 1\n", "--memory", "1024") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '120s'")
    run(a, "schema", "CREATE TABLE scans (port text, id int, image text, n int, PRIMARY KEY (port, id)); CREATE TABLE flags (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    for half in (0, 40):
        if run(a, half, f"INSERT INTO scans SELECT 'A', {half} + id, repeat('x', 1000000), 1 FROM generate_series(1, 40) AS id") != 40:
            not_staged("the rows were refused")
    run(a, "drop", "ALTER TABLE scans DROP image")
    told = [run(a, "update", "UPDATE scans SET n = n + 1")]
    # One row, whose dropped arrays would come to more than a statement may hold.
    run(a, "row", "INSERT INTO flags VALUES ('A')")
    for round in range(8):
        run(a, f"add {round}", "ALTER TABLE flags ADD a bool[], ADD b bool[]")
        told.append(run(a, f"fill {round}", "UPDATE flags SET (a, b) = (x, x) FROM (SELECT array_fill(true, ARRAY[1300000])) AS it (x)"))
        run(a, f"drop {round}", "ALTER TABLE flags DROP a, DROP b")
    total = run(a, "look", "SELECT sum(n) FROM scans")
    verdict((told, total) != ([80] + [1] * 8, [(160,)]), f"the updates get {told}, and the sum is {total}")
