"""A site whose only disk has gone back offers a sold slot again, in the moment before a holder tells it of that.

Class: loss
Promise: P1. The holder is in reach, so this is not the limit X1.
Cause: a restarted site served at once, and looked at its holders' answers when they came.
Right outcome: the node stops before it has answered anything. With a current disk, it can be resumed although the holder is down.
"""

import contextlib
import shutil
import subprocess
import time

import psycopg2
from _takeover import fault, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 600 }\n[copies.slots]\nA = ["B"]\n'
BUYER = "SELECT buyer FROM slots WHERE port = 'A'"
SELL = "UPDATE slots SET buyer = 'first' WHERE port = 'A' AND buyer IS NULL"

with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    node = sites["A"]["nodes"][0]
    command = open(f"/proc/{node['pid']}/cmdline").read().split("\0")[:-1]
    patiently(sites["A"], "CREATE TABLE slots (port text PRIMARY KEY, buyer text) WITH (tidemark.owner_column = port)", 90)
    patiently(sites["A"], "INSERT INTO slots VALUES ('A')", 60)
    fault(folder, "kill", "A,B"), shutil.copytree(node["data_dir"], f"{folder}/old"), fault(folder, "start", "A")
    tidemark(folder, "resume", "A").check_returncode()
    if (first := patiently(sites["A"], SELL, 60)) != 1:
        verdict(True, f"while its holder is down, the restarted site answers {first}")
    fault(folder, "start", "B")
    deadline = time.monotonic() + 90
    while patiently(sites["B"], BUYER) != [("first",)]:
        if time.monotonic() > deadline:
            not_staged("the sale has not reached the holder")
    fault(folder, "kill", "A"), shutil.rmtree(node["data_dir"]), shutil.move(f"{folder}/old", node["data_dir"])
    process, answers, deadline = subprocess.Popen(command, stderr=subprocess.DEVNULL), set(), time.monotonic() + 90
    while (code := process.poll()) is None and time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.Error), contextlib.closing(connect(sites["A"], connect_timeout=5)) as connection:
            answers.add(str(sql(connection, BUYER)))
        time.sleep(0.02)
    process.kill(), process.wait()
    verdict(answers or code is None, f"on the old disk it has answered {sorted(answers)}, and ended with {code}")
