"""A port's standby is retired, alive or lost. When the port is lost afterwards, its rows are gone.

Class: loss
Promise: docs/standby.md: with a standby, "only the writes that were still on their way are lost".
Cause: a retirement dropped the lines that named the site as a standby.
Right outcome: the standby's heir stands by in its place, and has the rows from before and after.
"""

from _takeover import fault, patiently, take_over
from defaults import cluster, failed, tidemark, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nH = 1\n[links]\nP = { S = 5, H = 5 }\nS = { H = 5 }\n[standby]\nP = "S"\n'
WRITE = "SET tidemark.await_standby = on; INSERT INTO slots VALUES ('P', {}) ON CONFLICT (port, n) DO UPDATE SET sold = true"


def rows_left(is_lost):
    with cluster(CLUSTER, "--memory", "128") as (folder, sites):
        patiently(sites["P"], "CREATE TABLE slots (port text, n integer, sold boolean, PRIMARY KEY (port, n))", 60)
        patiently(sites["P"], WRITE.format(1), 60)
        if is_lost:
            fault(folder, "kill", "S"), take_over(folder, "S", "H")
        if (done := tidemark(folder, "retire", "S", "--heir", "H", "--yes")).returncode:
            failed(done.stderr[-300:])
        patiently(sites["P"], WRITE.format(2), 60)
        fault(folder, "kill", "P"), take_over(folder, "P", "H")
        return patiently(sites["H"], "SELECT n FROM slots WHERE port = 'P' ORDER BY n", 60)


left = [rows_left(is_lost) for is_lost in (False, True)]
verdict(left != [[(1,), (2,)]] * 2, f"after a handover of the standby, {left[0]} are left, and after its loss {left[1]}")
