"""Under load, every node goes from the earlier release to this one and back. Both run side by side through faults, and then it is finished."""

import sys

from common import BIN, cluster, connect, sql, verdict
from ledger import TOML, Load, prepare, strike
from programs import NODES, Programs

EARLIER, THIS = BIN, sys.argv[1]

with cluster(TOML, "--memory", "128") as (folder, sites):
    prepare(sites)
    it, load = Programs(folder), Load(folder)
    it.install(THIS), it.install(EARLIER)
    it.install(THIS, NODES[:4])
    it.expect(it.run(THIS, "upgrade")[0], "it was finished beside older nodes")
    sql(connect(sites["B"]), "CREATE INDEX ON ledger (owner, seen)")
    for kind in "pause", "cut", "one-way", "wipe", "kill-site":
        print(strike(folder, kinds=[kind]), flush=True)
    it.install(THIS)
    code, text = it.run(THIS, "upgrade")
    it.expect(not code and "is now in format" in text, text)
    it.install(THIS)
    load.stop()
    wrong = it.wrong + load.judge()
verdict(wrong, f"{load.summary()}; {wrong[:8]}")
