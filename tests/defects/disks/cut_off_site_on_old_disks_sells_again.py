"""A site comes back on old disks while the holder of its last sale is away, and sells that slot again.

Class: loss
Promise: P1.
Cause: a restarted site gave up on a silent holder, and took any other site's answer for enough.
Right outcome: it refuses the sale and says why, though a site that holds nothing answers. It stops once the holder is back.
On current disks, `tidemark resume` or SIGUSR2 lets it sell.
"""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import psycopg2
from _takeover import fault, patiently
from defaults import cluster, connect, failed, is_alive, not_staged, sql, tidemark, verdict

LINKS = "[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n"
SELL = "UPDATE slots SET buyer = 'x' WHERE port = 'A' AND n = {} AND buyer IS NULL"


def node_of_a():
    return json.loads(Path(folder, "endpoints.json").read_text())["sites"]["A"]["nodes"][0]


def sell_after_restart(slot):
    """The rows changed, or the error and its hint."""
    patiently(a, "SELECT count(*) FROM slots WHERE port = 'A'", 90) == [(3,)] or not_staged("A answers no read")
    try:
        return sql(connect(a), SELL.format(slot))
    except psycopg2.Error as error:
        return f"{error.pgcode} {error}"


for count in (1, 3):
    with cluster(f'[sites]\nA = {count}\nB = 1\nC = 1\n{LINKS}[standby]\nA = "B"\n', "--memory", "128") as (folder, sites):
        a, disks = sites["A"], [node["data_dir"] for node in sites["A"]["nodes"]]
        patiently(a, "CREATE TABLE slots (port text, n integer, buyer text, PRIMARY KEY (port, n))", 90)
        patiently(a, "INSERT INTO slots VALUES ('A', 1), ('A', 2), ('A', 3) ON CONFLICT DO NOTHING", 60)
        # C must hear nothing of the sales, not even how long the stream has grown.
        fault(folder, "kill", "A,B,C")
        for disk in disks:
            shutil.copytree(disk, f"{disk}.old")
        fault(folder, "start", "A")
        first = sell_after_restart(1)
        resumed = tidemark(folder, "resume", "A")
        by_command = patiently(a, SELL.format(1), 60)
        fault(folder, "kill", "A"), fault(folder, "start", "A")
        second = sell_after_restart(2)
        if "55T01" not in str(first) or "55T01" not in str(second):
            verdict(True, f"with its holder away, the restarted site answers {first}, and then {second}")
        os.kill(node_of_a()["pid"], signal.SIGUSR2)
        if (resumed.returncode, by_command, by_signal := patiently(a, SELL.format(2), 60)) != (0, 1, 1):
            failed(f"on the operator's word it answers {by_command} and {by_signal}: {resumed.stderr}")

        fault(folder, "start", "B")
        patiently(a, "SET tidemark.await_standby = on; " + SELL.format(3), 90)
        sold = "SET tidemark.max_lag = 0; SELECT count(buyer) FROM slots WHERE port = 'A'"
        patiently(sites["B"], f"SET tidemark.scope = 'held'; {sold}", 90) == [(3,)] or not_staged("the standby lacks the sales")
        fault(folder, "kill", "A,B")
        for disk in disks:
            shutil.rmtree(disk), shutil.move(f"{disk}.old", disk)
        fault(folder, "start", "C"), fault(folder, "start", "A")
        again, shown, node = sell_after_restart(1), tidemark(folder, "status").stdout, node_of_a()
        if not all("heard from B" in str(it) and "tidemark resume A" in it for it in (again, shown)):
            verdict(True, f"on old disks, {count} nodes answer {again}; status says {shown}")
        if count == 1:
            fault(folder, "start", "B")
            deadline = time.monotonic() + 90
            while is_alive(node):
                if patiently(a, SELL.format(1), 0.1) == 1 or time.monotonic() > deadline:
                    verdict(True, "with its holder back, the site on old disks goes on")
verdict(False, "it sells nothing until its holder answers or the operator says so")
