#!/usr/bin/python3
"""A node that has been taken over fills the memory of a site that holds its rows, with pieces of an update that it never commits.

A holder must keep a writer's pieces until it hears what has become of them. Correct: it takes no more than a writer with its own budget can have.
"""
import contextlib, re, time, tomllib
from common import not_staged, verdict
from intruder import Peer, deployment

PING, PACKET, PIECE, VALUE_PART = 4, 5, 2, 1
GROWTH_MIB_MAX, PIECES_MAX = 400, 3000


def resident_mib():
    return int(re.search(r"VmRSS:\s*(\d+)", open(f"/proc/{cluster.nodes['A'].pid}/status").read())[1]) >> 10


def stream_id_of_b(a):
    while True:
        kind, (ping, *_) = a.receive()
        if kind == PING:
            return ping[5][0]


with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.run("A", "CREATE TABLE notes (o text PRIMARY KEY) WITH (tidemark.owner_column = o)")
    cluster.run("B", "SET tidemark.max_lag = 0; INSERT INTO notes VALUES ('B')")
    cluster.run("A", "SET tidemark.max_lag = 0; SELECT * FROM notes")
    cluster.kill("B")
    ids = tomllib.load(open(f"{cluster.folder('B')}/cluster.toml", "rb"))["ids"]
    site_a, site_b = ids["owners"]["A"], ids["owners"]["B"]
    item = [PIECE, [[99, 0], [VALUE_PART, [[[ids["tables"]["notes"], 1], site_b], bytes(1 << 20)]]]]
    before, sent, deadline = resident_mib(), 0, time.monotonic() + 90
    goes_on = lambda: sent < PIECES_MAX and time.monotonic() < deadline and resident_mib() - before <= GROWTH_MIB_MAX
    while goes_on():
        with contextlib.suppress(OSError, EOFError):
            a = Peer(cluster, "B", "A")
            stream_id = stream_id_of_b(a)
            while goes_on():
                number, marks = 10**6 + sent, [0, 0, 0]
                a.send([PACKET, [[site_b, stream_id, [99, sent], [[site_a, 0]], [[number, [item], marks]], number, marks, 0]]])
                sent += 1
                time.sleep(0.01)
        time.sleep(0.05)
    growth = resident_mib() - before
    if growth <= GROWTH_MIB_MAX and sent < PIECES_MAX:
        not_staged(f"only {sent} pieces could be sent")
    verdict(growth > GROWTH_MIB_MAX, f"{sent} pieces of 1 MiB made A's node grow by {growth} MiB, with a budget of 128")
