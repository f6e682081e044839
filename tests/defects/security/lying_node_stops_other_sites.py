#!/usr/bin/python3
"""A node that has been taken over, at a site outside `admin_sites`, makes another site's leader exit with one ping.

It claims to have more of that site's stream than the site has. That is also how a site finds out that all its disks have gone back in time.
"""
import contextlib, time
from common import not_staged, verdict
from intruder import Peer, deployment

PING = 4

with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.run("A", "CREATE ROLE clerk")
    cluster.kill("B")
    deadline, lies = time.monotonic() + 90, 0
    while cluster.nodes["A"].poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError, EOFError):
            a = Peer(cluster, "B", "A")
            while time.monotonic() < deadline:
                kind, (ping, *_) = a.receive()
                if kind == PING:
                    term, own_id, sent, now, wall, (b_id, _), *rest = ping
                    reply = [term, [sent, [0, 0]], [0, 0], [own_id, 10**9, 10**9, 0, None, 0, 0]]
                    a.send([PING, [[99, b_id, lies + 1, now, wall, [own_id, True], *rest[:4], reply]]])
                    lies += 1
        time.sleep(0.05)
    if not lies:
        not_staged("A sent no ping")
    code = cluster.nodes["A"].poll()
    verdict(code is not None, f"after {lies} false pings, A's node {'runs' if code is None else f'has exited with {code}'}")
