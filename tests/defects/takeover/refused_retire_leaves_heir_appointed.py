"""`retire --lost` of the only admin site is refused, but has made the heir an admin site. The port comes back, and is not retired.

Class: promise
Promise: docs/cluster-file.md: only the `admin_sites` change the schema and the roles, and every site gets those changes.
Cause: `appoint_heir` runs before the removal is decided, nothing takes an appointment back, and the port never hears of it.
Right outcome: the sites agree on the roles, and A can change the schema. `control` leaves out the `retire`.
"""

import sys
import time

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

CLUSTER = 'sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 5, C = 5 }, B = { C = 5 } }\nsettings.admin_sites = ["A"]\n'

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    (
        patiently(
            sites["A"], "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port); CREATE ROLE clerk", 60
        ),
        time.sleep(1),
    )
    fault(folder, "kill", "A"), fault(folder, "cut", "B", "C")
    if "control" not in sys.argv and not tidemark(folder, "retire", "A", "--heir", "B", "--yes", "--lost").returncode:
        not_staged("A has been retired")
    fault(folder, "heal"), time.sleep(3)
    dropped = patiently(sites["B"], "DROP ROLE clerk", 20)
    fault(folder, "start", "A"), time.sleep(3)
    made = patiently(sites["A"], "CREATE TABLE u (port text PRIMARY KEY) WITH (tidemark.owner_column = port)", 20)
    has_role = [patiently(sites[it], "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'") for it in "ABC"]
    print(tidemark(folder, "status").stdout.split("\n\n")[0])
    verdict(
        made != -1 or has_role[0] != has_role[1],
        f"DROP ROLE at B: {dropped}; CREATE TABLE at A: {made}; the role at A, B, C: {has_role}",
    )
