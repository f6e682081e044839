"""A leader that is stopped gracefully exits within about 0.1 s although it hosts other ports' writes, whose clients then get
`40003` after 2 s.

Like writes of A's rows are under way when A's leader gets SIGTERM: from a client of that node, from a client of one of its
followers, and forwarded from B. The first two are always answered. So each rolling restart or upgrade of an owner leaves the
forwarded writes in flight in doubt.

Class: promise
Promise: docs/failures.md: "A node that is told to stop gives each transaction that is under way at least 2 s to finish", and
"A rolling restart loses no transaction". docs/forwarding.md gives `40003` only if the owner's leader "dies or is cut off", or
its line is backlogged.
Cause: the host keeps a forwarded request only in memory (`Inbound`, crates/core/src/forwarding/inbound.rs), and `stop`
(crates/server/src/lifetime.rs) waits only for the node's own connections. `Inbound::open_count` is used for metrics alone.
Right outcome: the forwarded write is answered, like the other two.
"""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, connect_node, is_alive, leader, not_staged, seconds_until_write, tidemark, verdict

TOML = """
[sites]
A = 3
B = 1
C = 1
[links]
A = { B = 40, C = 150 }
B = { C = 150 }
[copies.plans]
A = ["C"]
[accepts_writes]
A = ["B"]
"""
REPLAN = "UPDATE plans SET revision = revision + 1 WHERE port = 'A' AND berth = %d"


def replans(stops):
    """The answers to three writes, each of which waits for the slow holder C."""
    leading = leader(folder, "A", sites["A"]["nodes"])
    follower = next(node for node in sites["A"]["nodes"] if node != leading)
    clients = {
        "own": connect_node(sites["A"], leading),
        "follower's": connect_node(sites["A"], follower),
        "forwarded": connect(sites["B"]),
    }
    with ThreadPoolExecutor() as pool:
        sent = {}
        for berth, name in enumerate(["forwarded", "follower's"]):
            sent[name] = pool.submit(attempt, clients[name], REPLAN % berth)
        if stops != "without a client":
            sent["own"] = pool.submit(attempt, clients["own"], REPLAN % 2)
        else:
            clients["own"].close()
        time.sleep(0.15)
        if any(it.done() for it in sent.values()):
            not_staged("a write was answered before the stop")
        if stops:
            os.kill(leading["pid"], signal.SIGTERM)
        answers = {name: it.result() for name, it in sent.items()}
    if stops:
        while is_alive(leading):
            time.sleep(0.05)
        tidemark(folder, "fault", "start", leading["name"]).check_returncode()
        sites.update(json.load(open(f"{folder}/endpoints.json"))["sites"])
    time.sleep(3)
    return answers


with cluster(TOML, "--memory", "256") as (folder, sites):
    schema = "CREATE TABLE plans (port text, berth int, revision int, PRIMARY KEY (port, berth)); INSERT INTO plans SELECT 'A', n, 0 FROM generate_series(0, 2) n"
    if seconds_until_write(sites["A"], schema, 20) is None:
        not_staged("no schema")
    tidemark(folder, "fault", "slow", "C", "200").check_returncode()
    time.sleep(3)
    control = replans(None)
    if set(control.values()) != {1}:
        not_staged(f"with no stop: {control}")
    seen = [replans("with a client"), replans("without a client"), replans("without a client")]
    if any(answer != 1 for it in seen for name, answer in it.items() if name != "forwarded"):
        not_staged(f"A's own clients got {seen}")
    verdict(any(it["forwarded"] != 1 for it in seen), f"across three graceful stops of A's leader, the writes got {seen}")
