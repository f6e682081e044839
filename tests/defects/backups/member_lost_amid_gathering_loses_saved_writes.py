"""A group's second member is lost while the first one's rows are gathered. `retire --backup URL` leaves out what both had saved.

Class: loss
Promise: docs/continuous-backups.md: the heir gets the ports' rows as of their last saved second.
Cause: `Placement::can_be_continued` did not trust the second member's cut, since that gathering may have replaced the copy.
Right outcome: the heir has the saved write.
"""

import subprocess

from _continuous import await_saved, becomes, said, store
from _limits import must, patiently
from defaults import BIN, cluster, connect, not_staged, sql, status, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 10, C = 10, D = 100 }\nB = { C = 10, D = 10 }\nC.D = 10
[groups]\nG = ["B", "C"]\n[report_copies.seats]\nG = ["A"]\n[settings]\nadmin_sites = ["D"]\n[backup]\nto = "%s"\n"""
SEATS = "SELECT who FROM seats WHERE port = 'G'"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
    patiently(sites["D"], "CREATE TABLE seats (port text PRIMARY KEY, who text) WITH (tidemark.owner_column = port)", 60)
    becomes(lambda: patiently(sites["C"], "INSERT INTO seats VALUES ('G', 'free')") == 1, 60)
    becomes(lambda: patiently(sites["A"], SEATS) == [("free",)], 60) or not_staged("A has no copy")
    must(folder, "fault", "partition", "B,C", "A", "--no-detours")
    patiently(sites["C"], "UPDATE seats SET who = 'saved' WHERE port = 'G'", 60) == 1 or not_staged("C cannot write")
    sql(c := connect(sites["C"]), SEATS), await_saved(url, c, "--without", "A")
    must(folder, "fault", "kill", "B")
    options = ["--heir", "A", "--backup", url, "--yes", "--lost", "--accept"]
    with subprocess.Popen([BIN, "retire", "B", *options, "--dir", folder]) as first:
        is_removed = becomes(lambda: all(status(folder, it)["nodes"][0].get("placement", {}).get("number") for it in "AD"), 90)
        first.kill()
    is_removed or not_staged("B was not removed")
    must(folder, "fault", "kill", "C")
    print(said(must(folder, "retire", "B", "C", *options)))
    rows = patiently(sites["A"], SEATS)
verdict(rows != [("saved",)], f"the heir has {rows}")
