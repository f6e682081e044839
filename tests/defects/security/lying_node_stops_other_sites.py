#!/usr/bin/python3
"""A node that has been taken over makes another site's leader exit, by claiming more of that site's stream than the site has.

That is also how a site finds out that its disks have gone back in time. Correct: it runs on after false claims, also those that show the stamp
of a real record, and still stops on old disks.
"""
import contextlib, shutil, subprocess, time
from common import not_staged, verdict
from intruder import Peer, deployment

PING, PACKET, LIES = 4, 5, 90

with deployment("AB", "[copies.notes]\nA = ['B']\nB = ['A']\n[settings]\nadmin_sites = ['A']\n") as cluster:
    cluster.start()
    cluster.run("A", "CREATE ROLE clerk")
    cluster.run("A", "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))")
    cluster.run("A", "INSERT INTO notes SELECT 'A', generate_series(1, 100)")
    cluster.kill("B")
    deadline, lies, real = time.monotonic() + 90, 0, None
    goes_on = lambda: lies < LIES and time.monotonic() < deadline
    while cluster.nodes["A"].poll() is None and goes_on():
        with contextlib.suppress(OSError, EOFError):
            a = Peer(cluster, "B", "A")
            while goes_on():
                kind, (body, *_) = a.receive()
                if kind == PACKET and len(body) > 10:
                    real = body[5], body[9], body[10]
                if kind == PING:
                    term, own_id, sent, now, wall, (b_id, *_), *rest = body
                    number, tenure, stamp = real or (1, 1, 1)
                    number, tenure, stamp = [(10**9, None, None), (10**9, tenure, stamp), (number, tenure ^ 1, stamp)][lies % 3]
                    reply = [term, [sent, [0, 0]], [0, 0], [own_id, number, number, 0, None, 0, 0, tenure, None, stamp]]
                    a.send([PING, [[99, b_id, lies + 1, now, wall, [own_id, True], *rest[:4], reply]]])
                    lies += 1
        time.sleep(0.05)
    if (code := cluster.nodes["A"].poll()) is not None:
        verdict(True, f"A's node exited with {code} after {lies} false pings")
    if lies < LIES or real is None:
        not_staged(f"A sent {lies} pings, and the stamped record {real}")

    cluster.kill("A")
    disk, old = f"{cluster.tmp}/disk/A-1", f"{cluster.tmp}/old"
    shutil.copytree(disk, old)
    cluster.start()
    cluster.run("A", "INSERT INTO notes VALUES ('A', 101)")
    rows = {name: cluster.run(name, "SET tidemark.max_lag = 0; SELECT id FROM notes WHERE port = 'A' ORDER BY id") for name in "AB"}
    if wrong := {name: got for name, got in rows.items() if got != [(id,) for id in range(1, 102)] or not cluster.has_role(name, "clerk")}:
        verdict(True, f"sites with wrong rows or roles after the lies: {wrong}")

    cluster.kill("A")
    shutil.rmtree(disk)
    shutil.move(old, disk)
    node = cluster.nodes["A"] = subprocess.Popen(f"{cluster.folder('A')}/start", stderr=subprocess.PIPE, text=True)
    log = node.communicate(timeout=90)[1]
    verdict("has later data from this site" not in log, f"A ran on after {lies} false pings; on its old disk it said: {log.splitlines()[-1][:200]}")
