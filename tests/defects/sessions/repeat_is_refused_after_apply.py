#!/usr/bin/python3
"""A committed request is repeated after `apply` has dropped a copy that it read, or taken its site out of a group that it wrote.

Promises: it gets its first answer, or 55T05 if it is a block (P74, P118). No retry gets past a refusal, so its client would never learn that it has committed.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n[groups]\nG = %s\n[copies.t]\nB = %s\n'
READ = "SELECT count(*) FROM t WHERE o = 'B'"
# Each with what its repeat must get, and what it gets under an unused id after the change.
REQUESTS = [
    (["INSERT INTO t SELECT 'A', 1, count(*) FROM t WHERE o = 'B'"], "done", "55T03"),
    (["INSERT INTO t VALUES ('G', 1, 1)"], "done", "42501"),
    (["BEGIN", READ, "INSERT INTO t VALUES ('A', 2, 2)", "COMMIT"], "55T05", "55T03"),
    (["BEGIN", "INSERT INTO t VALUES ('G', 2, 2)", "COMMIT"], "55T05", "42501"),
]
PASSING = ["40001", "40003", "53T01", "55T01", "55T02", "57014"]


def send(id, texts):
    deadline = time.monotonic() + 120
    while True:
        a, named = connect(sites["A"]), [f"SET tidemark.request_id = '{id}'; {texts[0]}", *texts[1:]]
        told = next((got for text in named if isinstance(got := attempt(a, text), str)), "done")
        a.close()
        if told not in PASSING or time.monotonic() > deadline:
            return told
        time.sleep(0.1)


with cluster(TOML % ('["A", "B", "C"]', '["A"]'), "--memory", "128") as (folder, sites):
    first = [send("schema", ["CREATE TABLE t (o text, k int, v int, PRIMARY KEY (o, k))"])]
    first += [send(id, texts) for id, (texts, *_) in enumerate(REQUESTS)]
    if not set(first) <= {"done", "55T05"}:
        not_staged(f"the first attempts got {first}")
    with open(f"{folder}/../next.toml", "w") as file:
        file.write(TOML % ('["B", "C"]', "[]"))
    if (applied := tidemark(folder, "apply", f"{folder}/../next.toml")).returncode:
        failed(f"apply failed: {applied.stderr}")
    told = [(send(id, texts), send("unused", texts)) for id, (texts, *_) in enumerate(REQUESTS)]
    verdict(told != [request[1:] for request in REQUESTS], f"the repeats, and the same under an unused id, got {told}")
