"""`retire` is cut short as it opens the rows. The heir sells from them, `status` says "All is well", but the heir's standby never gets them, and they go with the heir.

Class: loss
Promise: docs/standby.md: "A port's standby also stands by for the retired ports whose heir it is".
Cause: only the command asks for `RetirementStep::Stock` (crates/tidemark/src/commands/retire/job.rs), so `PlacementSpec::deferred` stays.
Right outcome: the standby is filled by itself, or `status` says that the retirement is unfinished.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import must, patiently, said
from defaults import BIN, LOST, cluster, not_staged, tidemark, verdict

CLUSTER = '[sites]\nH = 1\nP = 1\nS = 1\n[links]\nH = { P = 40, S = 40 }\nP = { S = 40 }\n[standby]\nP = "H"\nH = "S"\nS = "H"\n'


def run(is_cut_short):
    with cluster(CLUSTER) as (folder, sites):
        (
            patiently(sites["P"], "CREATE TABLE t (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)"),
            patiently(sites["P"], "INSERT INTO t VALUES ('P', 0)"),
        )
        time.sleep(1), must(folder, "fault", "kill", "P"), time.sleep(4)
        with subprocess.Popen(
            [BIN, "retire", "P", "--heir", "H", "--yes", *LOST, "--dir", folder],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as command:
            for line in command.stdout:
                if is_cut_short and "Opening the rows" in line:
                    command.stdout.readline(), command.kill()
        patiently(sites["H"], "UPDATE t SET n = 1 WHERE port = 'P'", 5) == 1 or not_staged("the heir cannot write")
        time.sleep(10)
        shown = said(tidemark(folder, "status"))
        must(folder, "fault", "kill", "H"), time.sleep(4)
        done = tidemark(folder, "retire", "H", "--heir", "S", "--yes", "--accept", *LOST)
        return patiently(sites["S"], "SELECT n FROM t WHERE port = 'P'", 3), shown[-500:], said(done)[:200]


control, (rows, shown, _) = ThreadPoolExecutor().map(run, [False, True])
control[0] == [(1,)] or not_staged(f"with a whole run: {control}")
verdict(
    rows != [(1,)] and "tidemark retire" not in shown, f"after the heir's loss its standby has {rows}; status had said: {shown}"
)
