"""A sells a slot after `apply` has made B its standby, and comes back on a disk from before that."""

import contextlib
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psycopg2
from _continuous import apply, sites_of
from _takeover import fault, patiently
from defaults import cluster, connect, not_staged, sql, verdict

BUYER = "SET tidemark.max_lag = 0; SELECT buyer FROM slots WHERE port = 'A'"
SELL = "UPDATE slots SET buyer = '{}' WHERE port = 'A' AND buyer IS NULL"
BOTH = "[sites]\nA = 1\nB = 1\n[links]\nA.B = 150\n"


def check(first_file, maker, has_old_file=False, sites_after=BOTH):
    with cluster(first_file, "--memory", "128") as (folder, sites):
        a, node = sites["A"], sites["A"]["nodes"][0]
        command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
        patiently(sites[maker], "CREATE TABLE slots (port text PRIMARY KEY, buyer text) WITH (tidemark.owner_column = port)")
        patiently(a, BUYER), patiently(a, "INSERT INTO slots VALUES ('A')")
        if "control" in sys.argv:
            apply(folder, sites_after + '[standby]\nA = "B"\n').check_returncode()
        fault(folder, "kill", "A"), shutil.copytree(node["data_dir"], f"{folder}/old"), fault(folder, "start", "A")
        file = next(Path(it.rpartition("=")[2]) for it in command if it.endswith(".toml"))
        old_text = file.read_text()
        patiently(a, BUYER), apply(folder, sites_after + '[standby]\nA = "B"\n').check_returncode()
        patiently(a, "SET tidemark.await_standby = on; " + SELL.format("first"))
        patiently(sites_of(folder)["B"], BUYER) == [("first",)] or not_staged("the sale has not reached the standby")
        fault(folder, "kill", "A"), shutil.rmtree(node["data_dir"]), shutil.move(f"{folder}/old", node["data_dir"])
        if has_old_file:
            file.write_text(old_text)
        process, sold, deadline = subprocess.Popen(command, stderr=subprocess.DEVNULL), None, time.monotonic() + 20
        while (code := process.poll()) is None and time.monotonic() < deadline:
            with contextlib.suppress(psycopg2.Error):
                sold = sold or sql(connect(a, connect_timeout=3), SELL.format("second")) == 1
            time.sleep(0.01)
        process.kill(), process.wait()
    verdict(sold or code is None, f"sold again: {sold}; A " + ("still runs after 20 s" if code is None else "has stopped"))
