#!/usr/bin/python3
"""P52, P59: one full disk stops a site of three, if its node was stopped gracefully and the leader of that time has crashed since.

Cause: the leader's successor waits until that disk has saved its claim (crates/consensus/src/restart.rs).
Correct: the two sound nodes go on. In any case the site must go on, with all its rows, once there is room.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from common import cluster, connect, connect_node, failed, is_alive, leader, seconds_until_write, sql, verdict

with cluster("[sites]\nA = 3\n") as (folder, sites), tempfile.TemporaryDirectory() as faults:
    site, full = sites["A"], Path(faults, "full")
    sql(connect(site), "CREATE TABLE notes (port text, id int, PRIMARY KEY (port, id))")
    for number, node in enumerate(site["nodes"]):
        sql(connect_node(site, node), f"INSERT INTO notes VALUES ('A', {number})")
    keeper = leader(folder, "A", site["nodes"])
    stopped = next(node for node in site["nodes"] if node is not keeper)
    commands = [Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] for node in (stopped, keeper)]
    for node, how in (stopped, signal.SIGTERM), (keeper, signal.SIGKILL):
        os.kill(node["pid"], how)
        while is_alive(node):
            time.sleep(0.05)
    full.touch()
    for node, command, settings in zip((stopped, keeper), commands, ({"TIDEMARK_DISK_FAULTS": faults}, {}), strict=True):
        with open(node["log"], "a") as log:
            node["pid"] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | settings).pid

    WRITE = "INSERT INTO notes VALUES ('A', 3) ON CONFLICT DO NOTHING"
    took = seconds_until_write(site, WRITE, 20)
    full.unlink()
    if seconds_until_write(site, WRITE, 90) is None:
        failed("the site did not go on once the disk had room")
    if (rows := sql(connect(site), "SET statement_timeout = '60s'; SET tidemark.max_lag = 0; SELECT count(*) FROM notes")) != [
        (4,)
    ]:
        failed(f"it has {rows} of 4 rows")
    verdict(took is None, "no write for 20 s beside one full disk" if took is None else f"a write after {took} s")
