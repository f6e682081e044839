#!/usr/bin/python3
"""A site that came back on an old disk has sent one history to one holder and another, just as long, to the other. Retiring it leaves both as they are.

`StreamEnd` (crates/base/src/placement/retiring.rs) has the number of the last record, but not the tenure in which it was made, so the two pass as alike.
The loss at A is beyond a minority crash, but B and C are sound. Promise broken (P28): "In the end every node of every holder has the owner's rows".
Correct: the heir and the other holder have the same rows.
"""
import shutil, time
import psycopg2
from common import attempt, cluster, connect, connect_node, failed, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 50 }\n[report_copies.notes]\nA = ["B", "C"]\n'
ROWS = "SELECT id FROM notes WHERE port = 'A' ORDER BY id"


def rows_at(name, wanted, limit=10):
    """That site's rows, as soon as they are those `wanted`."""
    deadline = time.monotonic() + limit
    while (rows := attempt(connect(sites[name]), ROWS)) != wanted and time.monotonic() < deadline:
        time.sleep(0.1)
    return rows


with cluster(TOML, "--memory", "128") as (folder, sites):
    [node], image = sites["A"]["nodes"], f"{folder}-image"
    fault = lambda *words: tidemark(folder, "fault", *words, check=True)
    sql(connect(sites["A"]), "CREATE TABLE notes (port text, id int, PRIMARY KEY (port, id))")
    sql(connect(sites["A"]), "INSERT INTO notes VALUES ('A', 0)")
    if any(rows_at(name, [(0,)]) != [(0,)] for name in "BC"):
        not_staged("the first row did not arrive")
    time.sleep(1)
    fault("kill", "A")
    shutil.copytree(node["data_dir"], image)
    for id, holder, other in (1, "B", "C"), (2, "C", "B"):
        shutil.rmtree(node["data_dir"])
        shutil.copytree(image, node["data_dir"])
        fault("partition", f"A,{holder}", other)
        fault("start", "A"), tidemark(folder, "resume", "A", check=True)
        try:
            sql(connect_node(sites["A"], node), f"INSERT INTO notes VALUES ('A', {id})")
        except psycopg2.Error as error:
            not_staged(f"A took no write: {error}")
        if rows_at(holder, [(0,), (id,)]) != [(0,), (id,)]:
            not_staged(f"{holder} did not get its row")
        fault("kill", "A")
    fault("heal")
    time.sleep(2)
    retire = lambda: tidemark(folder, "retire", "A", "--heir", "B", "--yes", "--accept", "--timeout", "30")
    if retire().returncode and (again := retire()).returncode:
        failed(f"retire failed: {again.stderr.strip()}")
    at_b = attempt(connect(sites["B"]), ROWS)
    at_c = rows_at("C", at_b, 5)
    verdict(at_b != at_c, f"after the retirement the heir has {at_b} and the other holder {at_c}; `check` exits with {tidemark(folder, 'check').returncode}")
