"""After the restore of a `backup --without`, a repeat is given its first answer, although the row that its request wrote is in no
backup.

A books a group's row under a request id, and later leaves that group. Its other member B is lost. So the backup has A's id,
and none of the group's rows.

Class: wrong
Promise: docs/request-ids.md: a repeat gets the first answer if "All were kept", and `55T07` if "the heir cannot tell, as for a
group's rows that it does not hold". docs/backups.md admits: "An id says only that its request committed: after `--without`,
some of its rows may be missing."
Cause: crates/tidemark/src/commands/backup/requests.rs saves and restores each id's record whatever `Manifest::lacking` says.
`retire` marks such ids.
Right outcome: the repeat gets `55T07`, or it runs, and so the row is there.
The control's backup has B.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply, said
from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[groups]\nG = [%s]\n"
BOTH, ONE = TOML % '"A", "B"', TOML % '"B"'
LEASE = "SET tidemark.request_id = 'lease-1'; INSERT INTO leases VALUES ('G', 1) RETURNING k"


def repeat_after_restore(without):
    with tempfile.TemporaryDirectory() as tmp:
        with cluster(BOTH, "--memory", "128") as (folder, sites):
            patiently(sites["A"], "CREATE TABLE leases (grp text, k int, PRIMARY KEY (grp, k))")
            if patiently(sites["A"], LEASE) != [(1,)]:
                not_staged("there is no lease")
            apply(folder, ONE).check_returncode()
            time.sleep(3)
            if without:
                fault(folder, "kill", "B")
            if (done := tidemark(folder, "backup", f"{tmp}/saved", *without)).returncode:
                not_staged(said(done))
        with cluster(ONE, "--memory", "128") as (folder, sites):
            tidemark(folder, "restore", f"{tmp}/saved", "--accept")
            return patiently(sites["A"], LEASE, 5), patiently(
                sites["B"], "SET tidemark.max_lag = 0; SELECT k FROM leases WHERE grp = 'G'", 5
            )


control, (answer, rows) = ThreadPoolExecutor().map(repeat_after_restore, [[], ["--without", "B"]])
if control != ([(1,)], [(1,)]):
    not_staged(f"the control has {control}")
verdict(answer in ([(1,)], "55T05") and rows != [(1,)], f"the repeat got {answer}, and the group has the rows {rows}")
