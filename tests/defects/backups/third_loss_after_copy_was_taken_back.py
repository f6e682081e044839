"""Each lost member of a group has got further at another holder. One holder replaces the other's copy, and is lost before the gathering ends.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the ports' rows as of their last saved second.
Cause: as in third_loss_keeps_out_groups_saved_writes. Here the survivor's own end of C's stream vouches for a write that it no longer has.
Right outcome: the heir has both saved writes.
"""

import itertools
import subprocess

from _continuous import await_saved, said, store
from _limits import must, patiently
from _steps import kill_at_step
from defaults import BIN, cluster, connect, not_staged, sql, verdict

LINKS = "".join(f"{one}.{other} = 10\n" for one, other in itertools.combinations("ABCDE", 2))
CLUSTER = f"""[sites]\nA = 1\nB = 1\nC = 1\nD = 1\nE = 1\n[links]\n{LINKS}[groups]\nG = ["B", "C"]
[report_copies.seats]\nG = ["A", "E"]\n[settings]\nadmin_sites = ["D"]\n[backup]\nto = "%s"\n"""
SEATS = "SELECT who FROM seats WHERE port = 'G' ORDER BY who"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    patiently(sites["D"], "CREATE TABLE seats (port text, who text, PRIMARY KEY (port, who))", 60)
    for site in "ABCE":
        patiently(sites[site], f"SET tidemark.max_lag = 0; {SEATS}", 60)
    for member, other in ["BA", "CE"]:
        must(folder, "fault", "partition", member, other, "--no-detours")
        patiently(sites[member], f"INSERT INTO seats VALUES ('G', '{member}')", 60) == 1 or not_staged(f"{member} cannot write")
        sql(own := connect(sites[member]), f"INSERT INTO seats VALUES ('{member}', 'later')")
        await_saved(url, own, *(f"--without={site}" for site in "ABCDE" if site != member))
        must(folder, "fault", "kill", member)
    must(folder, "fault", "slow", "E", "300")
    options = ["--heir", "A", "--backup", url, "--yes", "--lost", "--accept"]
    with subprocess.Popen([BIN, "retire", "B", "C", *options, "--dir", folder]) as first:
        kill_at_step(sites, "E", "fence", first)
    print(said(must(folder, "retire", "B", "C", "E", *options)))
    rows = patiently(sites["A"], SEATS)
verdict(rows != [("B",), ("C",)], f"the heir has {rows}")
