#!/usr/bin/python3
"""A joining site misses the step `settled`, a second `apply` follows, and the coordinator is lost. `retire` then failed every time.

Any site now passes that step on. So C also joins a group with B, whose copy at A is dropped: it may not settle without word from B.
Correct: the first `retire` succeeds, no row is lost, and the heir and the new site take writes.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from common import BIN, attempt, await_step, cluster, connect, not_staged, seconds_until_write, sql, status, tidemark, verdict

OLD = """sites = { A = 1, B = 1 }
links.A = { B = 20 }
groups.G = ["B"]
copies.t = { B = ["A"], G = ["A"] }
settings = { order = ["B", "A"], scope = "held" }
"""
NEW = """sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 20, C = 300 }, B = { C = 300 } }
groups.G = ["B", "C"]
copies.t = { B = ["A"] }
settings.order = ["B", "A", "C"]
settings.scope = "held"
"""


def stage(folder, site):
    return (status(folder, site)["nodes"][0].get("placement", {}).get("change") or {}).get("stage")


def trouble(second_change):
    with cluster(OLD, "--memory", "128") as (folder, sites):
        sql(connect(sites["B"]), "CREATE TABLE t (owner text, id integer, PRIMARY KEY (owner, id))")
        sql(connect(sites["B"]), "INSERT INTO t SELECT 'B', g FROM generate_series(1, 100) g")
        file = Path(folder).with_name("new.toml")
        file.write_text(NEW)
        adding = subprocess.Popen([BIN, "apply", file, "--dir", folder, "--timeout", "60"])
        while stage(folder, "B") not in ("fill", "fence", "switch") and adding.poll() is None:
            pass
        joining = json.loads(Path(folder, "endpoints.json").read_text())["sites"]["C"]["nodes"][0]["pid"]
        await_step(sites["B"], "settled", adding)
        os.kill(joining, signal.SIGKILL)
        adding.kill(), adding.wait(), time.sleep(1.5)
        file.write_text(NEW + second_change)
        tidemark(folder, "fault", "partition", "B", "C", check=True)
        print(tidemark(folder, "apply", str(file), "--timeout", "2"))
        for fault in (("kill", "B"), ("start", "C"), ("heal",)):
            tidemark(folder, "fault", *fault, check=True)
        time.sleep(2)
        if (stages := (stage(folder, "A"), stage(folder, "C"))) != ("announce" if second_change else "settled", "switch"):
            not_staged(f"A and C stand at {stages}")
        done = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "30")
        now = json.loads(Path(folder, "endpoints.json").read_text())["sites"]
        insert = "INSERT INTO t VALUES ('{}', 0) ON CONFLICT DO NOTHING"
        writes = [seconds_until_write(now[site], insert.format(owner), 5) is not None for site, owner in ("AB", "CC")]
        rows = attempt(connect(sites["A"]), "SELECT count(*) FROM t WHERE owner = 'B' AND id > 0")
        is_right = not done.returncode and all(writes) and rows == [(100,)]
        return None if is_right else f"retire said {done.stderr[-200:]!r}; writes: {writes}; rows: {rows}"


seen = [trouble(second_change) for second_change in ("", 'settings.await_holders = ["t"]\n')]
verdict(any(seen), seen)
