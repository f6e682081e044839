"""After a second port is lost, a row that had changed its owner has a `_version` that a client was shown for other contents. A stale compare-and-set wins.

C, a member of G, was retired as lost, so G's versions are 2^34 higher. Later B is cut off, gives its row (version 1) to G, where it shows as
2^34 + 1, and is lost. B's retirement lifts the surviving older row to 2^34 + 1 too.

Severity: wrong answer
Promise: C173 and docs/lost-port.md ("An earlier compare-and-set fails").
Cause: each owner's floor is its own count of losses (crates/base/src/placement/lineage.rs:88-92, 124), although a row with its owner outside the
key takes its version from one owner's floor to another's (crates/sql/src/run/row_identity.rs:58-69). The floors of all the owners that
the lost site wrote must rise above the highest of them, and above what moved rows have brought along.
Control: `control` retires C while it runs.
"""

import sys
import time

from _takeover import fault, patiently, take_over
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }
[groups]\nG = ["A", "B", "C"]\n[standby]\nB = "A"\n[settings]\norder = ["B", "A", "C", "D"]\n"""

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    a, b = sites["A"], sites["B"]
    patiently(b, "CREATE TABLE boxes (id bigserial PRIMARY KEY, port text, credit int) WITH (tidemark.owner_column = 'port')")
    patiently(b, "INSERT INTO boxes (credit) VALUES (0) RETURNING id") == [(1,)] or not_staged("no row")
    if "control" in sys.argv:
        tidemark(folder, "retire", "C", "--heir", "A", "--yes").check_returncode()
    else:
        fault(folder, "kill", "C"), take_over(folder, "C", "A")
    time.sleep(2), fault(folder, "partition", "B", "rest")
    shown = patiently(b, "UPDATE boxes SET port = 'G', credit = 500 WHERE port = 'B' AND id = 1 RETURNING credit, _version", 5)
    isinstance(shown, list) or not_staged(f"B's write got {shown}")
    fault(folder, "kill", "B"), fault(folder, "heal"), take_over(folder, "B", "A")
    kept = patiently(a, "SELECT credit, _version FROM boxes WHERE id = 1")
    won = patiently(a, f"SET tidemark.scope = 'own'; UPDATE boxes SET credit = 500 - 1 WHERE id = 1 AND _version = {shown[0][1]}")
    won in (0, 1) or not_staged(f"the compare-and-set got {won}")
    verdict(won == 1, f"B had shown {shown}, the heir has {kept}, and a compare-and-set from B's answer changed {won} row")
