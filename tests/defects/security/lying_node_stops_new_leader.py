#!/usr/bin/python3
"""A node that has been taken over stops another site's new leader, if that hears from no honest site for 2 s.

It says that it knows the site by a later stream id. That is also how a site finds out that it is on an earlier cluster's disks.
"""

import contextlib
import time

from common import not_staged, verdict
from intruder import Peer, deployment

PING = 4

with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.run("A", "CREATE TABLE notes (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
    cluster.kill("B")
    cluster.kill("A")
    cluster.start("A")
    deadline, lies = time.monotonic() + 90, 0
    while cluster.nodes["A"].poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError, EOFError):
            a = Peer(cluster, "B", "A")
            while time.monotonic() < deadline:
                kind, (ping, *_) = a.receive()
                if kind == PING:
                    _, own_id, _, now, wall, (b_id, *_), *rest = ping
                    a.send([PING, [[99, b_id, lies + 1, now, wall, [own_id + 1, True], *rest[:4], None]]])
                    lies += 1
        time.sleep(0.05)
    if not lies:
        not_staged("A sent no ping")
    code = cluster.nodes["A"].poll()
    verdict(code is not None, f"after {lies} false pings, A's node {'runs' if code is None else f'has exited with {code}'}")
