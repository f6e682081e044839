"""P150, P151: a port is lost soon after `apply` gave it a standby, or another one, while its clients wait for it. usage: new|moved

Every answered write must survive, with its request id.
"""

import itertools
import random
import sys
import threading
import time

from common import cluster, tidemark, verdict
from ledger import fault
from pq import Connection, Error

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 60, C = 20 }\nB = { C = 150 }\n[standby]\n"
mode, ids, answered, codes, stopping = sys.argv[1], itertools.count(1), [], set(), threading.Event()


def request(id):
    return f"SET tidemark.request_id = 'r{id}'; INSERT INTO own VALUES ('B', {id}, '')"


def client():
    connection = Connection(sites["B"]["dsn"])
    connection.run("SET tidemark.await_standby = on")
    while not stopping.wait(0.005):
        try:
            connection.run(request(id := next(ids))), answered.append(id)
        except Error as error:
            codes.add(error.code)


with cluster(TOML + dict(new="", moved='B = "C"\n')[mode], "--memory", "128") as (folder, sites):
    (first := Connection(sites["B"]["dsn"])).run("CREATE TABLE own (o text, id int, pad text, PRIMARY KEY (o, id))")
    (
        first.run("INSERT INTO own SELECT 'B', -i, repeat(md5(i::text), 10) FROM generate_series(1, 20000) i"),
        first.run(request(0)),
        answered.append(0),
    )
    [threading.Thread(target=client, daemon=True).start() for _ in range(8)], time.sleep(2)
    open(path := f"{folder}/../next.toml", "w").write(TOML + 'B = "A"\n')
    threading.Thread(target=tidemark, args=(folder, "apply", path, "--timeout", "15")).start()
    while len(answered) == 1:
        time.sleep(0.002)
    time.sleep(random.uniform(0, 3) * (mode == "moved"))
    fault(folder, "kill", "B"), stopping.set(), time.sleep(4)
    if (done := tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept")).returncode:
        verdict(True, f"retire: {(done.stdout + done.stderr)[-500:]}")
    print(done.stdout)
    kept = {
        int(row[0]) for row in Connection(sites["A"]["dsn"]).rows("SET tidemark.max_lag = 0; SELECT id FROM own WHERE o = 'B'")
    }
    wrong = [f"answered, and lost: {sorted(gone)}" for gone in [set(answered) - kept] if gone]
    for id in [0, answered[-1]] * (mode == "new"):
        try:
            Connection(sites["A"]["dsn"]).run(request(id))
        except Error as error:
            wrong.append(f"the repeat of {id} got {error}")
verdict(wrong, f"{len(answered)} answered; errors {codes}; {wrong}")
