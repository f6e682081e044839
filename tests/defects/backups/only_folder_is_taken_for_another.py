"""`retire --backup` says that rows "may have been loaded from another folder", although there is just one folder and nothing was loaded.

B is retired with Monday's backup, and accepted. Later C is lost too, and is retired without --backup at first. An administrator enters one
row, and then gives the same backup.
Severity: other (a needless refusal; its advice is to leave out --backup, which loses the rows, or to delete the mends).
Promise: docs/lost-port.md, steps 4 and 5. A regression of f9de3f52: 6da57b33 loads the rows.
Cause: `seems_loaded` (crates/tidemark/src/commands/retire/other_folders.rs) takes a raised `version_base` for a trace of this
load, but the earlier retirement has raised it, for the whole table.
Smallest fix: a run that removes the site notes in the folder each table's `version_base`, and `seems_loaded` compares with that.
With `control`, B is not lost.
"""

import sys

from _limits import must, patiently
from _lost import UNACCEPTED
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5\n"
with cluster(CLUSTER) as (folder, sites):
    patiently(sites["A"], "CREATE TABLE dues (port text, n int, PRIMARY KEY (port, n))")
    for site in "BC":
        patiently(sites[site], f"SET tidemark.max_lag = 0; SELECT FROM dues WHERE port = '{site}'")
        patiently(sites[site], f"INSERT INTO dues VALUES ('{site}', 1)") == 1 or not_staged("there is no row")
    must(folder, "backup", saved := f"{folder}/../monday")
    if "control" not in sys.argv:
        must(folder, "fault", "kill", "B")
        must(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", saved, "--accept")
    must(folder, "fault", "kill", "C")
    retire = ["retire", "C", "--heir", "A", "--yes", "--lost"]
    must(folder, *retire), patiently(sites["A"], UNACCEPTED + "INSERT INTO dues VALUES ('C', 2)")
    done = tidemark(folder, *retire, "--backup", saved, "--accept")
    rows = patiently(sites["A"], "SELECT port, n FROM dues WHERE port IN ('C', 'A') ORDER BY 1, 2")
verdict(done.returncode or ("C", 1) not in rows, f"the heir has {rows}.{done.stderr.partition('error:')[2]}")
