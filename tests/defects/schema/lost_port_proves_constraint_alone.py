"""A port vouches for a new constraint on rows that it has just mended, while its only holder lacks the mending. The port is then lost.

After `retire`, the heir has the older rows under a CHECK that they break and a UNIQUE that they break, and both count as proved.
Cause: the verdict (crates/sql/src/validation.rs) had to reach only the site that runs the statement, and not the holders of the rows.
The statement may be refused while the holder is cut off from the port. After a heal it must succeed.
"""
import os, signal, sys, threading, time
from common import *

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 40, C = 40 }\nB = { C = 10 }\n[copies.t]\nB = ["C"]\n'
CHANGES = ["ALTER TABLE t ADD CONSTRAINT positive CHECK (v > 0)", "CREATE UNIQUE INDEX once ON t (port, v)"]


def case(heals):
    with cluster(TOML, "--memory", "256") as (folder, sites):
        a, b, c = (connect(sites[name]) for name in "ABC")
        sql(a, "CREATE TABLE t (port text, id integer, v integer, PRIMARY KEY (port, id))")
        if seconds_until_write(sites["B"], "INSERT INTO t VALUES ('B', 1, -1), ('B', 2, -1) ON CONFLICT DO NOTHING", 20) is None:
            not_staged("B took no rows")
        while attempt(c, "SELECT count(*) FROM t WHERE port = 'B'") != [(2,)]:
            time.sleep(0.05)
        tidemark(folder, "fault", "partition", "B", "C", check=True)
        if attempt(b, "UPDATE t SET v = id WHERE port = 'B'") != 2:
            not_staged("B could not mend its rows")
        told = {}
        run = lambda change: told.update({change: attempt(connect(sites["A"]), change)})
        threads = [threading.Thread(target=run, args=(change,), daemon=True) for change in CHANGES]
        for thread in threads:
            thread.start()
        if heals:
            time.sleep(3)
            tidemark(folder, "fault", "heal", check=True)
        for thread in threads:
            thread.join(60)
        told = [told.get(change, "no answer") for change in CHANGES]
        os.kill(sites["B"]["nodes"][0]["pid"], signal.SIGKILL)
        tidemark(folder, "fault", "heal")
        retired = tidemark(folder, "retire", "B", "--heir", "C", "--yes", "--timeout", "40")
        if retired.returncode != 0:
            failed(f"retire failed: {retired.stderr}")
        rows = attempt(c, "SELECT v FROM t WHERE port = 'B' ORDER BY id")
        is_right = rows == [(1,), (2,)] and told == [-1, -1] or not heals and told == ["55T01"] * 2
        return not is_right, f"{'with' if heals else 'without'} a heal the statements got {told}, and the heir has {rows}"


cases = [case(False), case(True)]
verdict(any(is_broken for is_broken, _ in cases), " | ".join(seen for _, seen in cases))
