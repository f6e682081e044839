#!/usr/bin/python3
"""A limit (docs/limits.md#a-node-that-lies-can-stop-other-sites): X32.

A peer claims to have more of a site's stream than the site has. The site cannot tell that from its own disks having gone back in time, so its
leader must exit. Once the lies have ended, it starts again with every row, and its writes reach the holder.
"""
import contextlib, time
from common import not_staged, verdict
from intruder import Peer, deployment

PING = 4

with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.run("A", "CREATE ROLE clerk")
    cluster.run("A", "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))")
    cluster.run("A", "INSERT INTO notes SELECT 'A', generate_series(1, 100)")
    cluster.kill("B")
    deadline, lies = time.monotonic() + 90, 0
    while cluster.nodes["A"].poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError, EOFError):
            a = Peer(cluster, "B", "A")
            while time.monotonic() < deadline:
                kind, (ping, *_) = a.receive()
                if kind == PING:
                    term, own_id, sent, now, wall, (b_id, *_), *rest = ping
                    reply = [term, [sent, [0, 0]], [0, 0], [own_id, 10**9, 10**9, 0, None, 0, 0]]
                    a.send([PING, [[99, b_id, lies + 1, now, wall, [own_id, True], *rest[:4], reply]]])
                    lies += 1
        time.sleep(0.05)
    if not lies:
        not_staged("A sent no ping")
    code = cluster.nodes["A"].poll()
    if code is None:
        verdict(True, f"A's node runs on after {lies} claims that its disks have gone back")
    cluster.start()
    cluster.run("A", "INSERT INTO notes VALUES ('A', 101)")
    rows = {name: cluster.run(name, "SET tidemark.max_lag = 0; SELECT id FROM notes WHERE port = 'A' ORDER BY id") for name in "AB"}
    wrong = {name: got for name, got in rows.items() if got != [(id,) for id in range(1, 102)] or not cluster.has_role(name, "clerk")}
    verdict(bool(wrong), f"A's node exited with {code} after {lies} false pings; sites with wrong rows or roles after its restart: {wrong}")
