"""A node that was down while its site indexed another port's request ids gives 55T02 to new requests when it is back.

Class: promise
Promise: docs/forwarding.md: `tidemark apply` turns forwarding on while the cluster runs. The refusal even says that a site has been lost.
Cause: the node serves at once, with the other port's receipts still in bales, and `Run::baled_receipt` refuses with over 64 KiB of those.
Right outcome: every new request commits at every node that serves, during the change and after it, and no repeat runs. The same goes
for a handover, for a loss, and for the loss of that heir in turn.
"""

import collections
import itertools
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply
from _limits import must
from defaults import LOST, attempt, cluster, connect, connect_node, failed, sql, tidemark, verdict

TOML = (
    "[sites]\nH = 3\nP = 1\nS = 1\nT = 1\n[links]\nH = { P = 6, S = 6, T = 6 }\nP = { S = 6, T = 6 }\nS = { T = 6 }\n"
    '[report_copies.t]\nP = ["H", "S"]\nH = ["S"]\n'
)
CLIENTS, EACH, BATCH = 32, 600, 100
keys = itertools.count()


def write(port, request_id):
    return f"BEGIN; SET LOCAL tidemark.request_id = '{request_id}'; INSERT INTO t VALUES ('{port}', {next(keys)}); COMMIT;"


def sell(site):
    """Returns the last request."""
    connection = connect(site)
    for _ in range(EACH // BATCH):
        sql(connection, "".join(requests := [write("P", uuid.uuid4()) for _ in range(BATCH)]))
    return requests[-1]


def new_request(connection, port):
    answer = attempt(connection, f"SET tidemark.request_id = '{uuid.uuid4()}'; INSERT INTO t VALUES ('{port}', {next(keys)})")
    return "done" if answer == 1 else answer


def beside(change, site, port):
    """What the port's own requests are told during `change`."""
    connection, told = connect(site), collections.Counter()
    with ThreadPoolExecutor(1) as pool:
        changing = pool.submit(change)
        while not changing.done():
            told[new_request(connection, port)] += 1
    if (done := changing.result()).returncode:
        failed(done.stderr[-300:])
    return told


def lose(folder, port, heir):
    must(folder, "fault", "kill", port)
    return tidemark(folder, "retire", port, "--heir", heir, "--yes", "--accept", *LOST)


def outcomes(case):
    changes = {
        "forwarding": lambda: apply(folder, TOML + '[accepts_writes]\nP = ["H"]\n'),
        "handover": lambda: tidemark(folder, "retire", "P", "--heir", "H", "--yes"),
        "loss": lambda: lose(folder, "P", "H"),
    }
    with cluster(TOML) as (folder, sites):
        sql(connect(sites["H"]), "CREATE TABLE t (port text, k integer, PRIMARY KEY (port, k))")
        time.sleep(1)
        with ThreadPoolExecutor(CLIENTS) as pool:
            sold = list(pool.map(sell, [sites["P"]] * CLIENTS))
        time.sleep(1)
        absent = sites["H"]["nodes"][-1]
        must(folder, "fault", "kill", absent["name"]), time.sleep(3)
        told = beside(changes[case], sites["H"], "H")
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(must, folder, "fault", "start", absent["name"])
            back = connect_node(sites["H"], absent, 60)
            told.update(new_request(back, "P") for _ in range(50))
            starting.result()
        repeats = {attempt(connect_node(sites["H"], absent), request) for request in sold}
        if case == "loss":
            told += beside(lambda: lose(folder, "H", "S"), sites["S"], "S")
            repeats |= {attempt(connect(sites["S"]), request) for request in sold}
        rows = sql(connect(sites["S"]), "SELECT count(*) FROM t WHERE port = 'P'")[0][0]
        return dict(told), repeats, rows <= CLIENTS * EACH + 50


seen = {case: outcomes(case) for case in ["forwarding", "handover", "loss"]}
verdict(
    any(set(told) != {"done"} or not repeats <= {"55T05"} or not is_once for told, repeats, is_once in seen.values()), f"{seen}"
)
