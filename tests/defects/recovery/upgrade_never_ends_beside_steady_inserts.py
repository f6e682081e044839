"""`tidemark upgrade` never ends, and says nothing, while a port goes on selling into a small table with an enum and an index on the time.

Each step takes about 60 ms, so 200 sales a second are enough. The format is never changed, and a rerun begins again.

Class: promise
Promise: docs/upgrading.md: "No port stops", and the command mends "while the cluster serves".
Cause: crates/sql/src/mending.rs, `step`, leaves a table or an index only after a scan that has found nothing. After a page that is not
full it goes on from that page's last key, and by then there are new rows. So it follows the writers for as long as they write.
Right outcome: it ends in a few seconds, as in the control, where the same clients insert as often with falling times.
"""

import os
import subprocess
import tarfile
import tempfile
import threading
import time
from pathlib import Path

import defaults
from _continuous import sites_of
from _takeover import patiently
from defaults import attempt, connect, not_staged, tidemark, verdict

STORED = Path(defaults.__file__).resolve().parents[1] / "stored/d35c3701-spoilt.tar.xz"
LIMIT = 45


def sell(site, sign, stop, sold):
    connection = connect(site)
    while not stop.wait(0.006):
        sold.append(attempt(connection, f"INSERT INTO sales VALUES ('A', gen_random_uuid(), 'held', {sign} {time.time_ns()})"))


def upgrade(sign):
    """The seconds that it takes, if it ends, and the sales in a second."""
    with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED) as archive:
        archive.extractall(tmp)
        folder, stop, sold = f"{tmp}/data", threading.Event(), []
        tidemark(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
        try:
            a = sites_of(folder)["A"]
            patiently(a, "CREATE TYPE sale_stage AS ENUM ('held')")
            patiently(a, "CREATE TABLE sales (port text, id uuid, stage sale_stage, sold_at bigint, PRIMARY KEY (port, id))")
            patiently(a, "CREATE INDEX ON sales (port, sold_at)")
            for _ in range(4):
                threading.Thread(target=sell, args=(a, sign, stop, sold), daemon=True).start()
            time.sleep(1)
            began = time.monotonic()
            try:
                tidemark(folder, "upgrade", timeout=LIMIT).check_returncode()
                took = round(time.monotonic() - began, 1)
            except subprocess.TimeoutExpired:
                took = None
            return took, round(sold.count(1) / (time.monotonic() - began + 1))
        finally:
            stop.set(), tidemark(folder, "down")


control, control_rate = upgrade("-")
if control is None or control_rate < 150:
    not_staged(f"the control took {control} s, at {control_rate} sales a second")
took, rate = upgrade("+")
verdict(
    took is None, f"with rising times, {rate} a second: {took or f'over {LIMIT}'} s; with falling, {control_rate}: {control} s"
)
