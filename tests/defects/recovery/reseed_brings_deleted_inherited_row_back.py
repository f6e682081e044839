"""A group's deleted row comes back for good at a holder whose disk has gone back by a few seconds, if the member that reseeds it
is cut off from the one that deleted the row.

F writes two of a group's rows and leaves the group. N deletes one while it is cut off from the other member, M. The holder H
has the deletion, and collects it during ordinary writes. H's disk then loses only M's last write, of another owner. M's reseed
brings all that it has inherited from F. After the cut has healed, an exact read at H still has the row.

Class: wrong
Promise: docs/guarantees.md: "An acknowledged write is never lost or rolled back", and "Each site shows a gap-free prefix",
while nodes "restart on old or empty disks, or are cut off".
Cause: crates/core/src/leader/streams/reseed/scan.rs, `Whose::OwnAndInherited`, sends a former writer's versions although
another member may have deleted them. crates/core/src/leader/receive.rs, `handle_reseed`, passes over versions that came before
only if that same writer committed them (`was_streamed`).
Right outcome: H has only row 2, as both members do.
In the control N and M are not cut apart.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply, sites_of
from _takeover import fault, patiently
from defaults import cluster, is_alive, not_staged, verdict

TOML = """
sites = { F = 1, N = 1, M = 1, H = 1 }
links = { F = { N = 10, M = 10, H = 10 }, N = { M = 10, H = 10 }, M = { H = 10 } }
groups.G = [%s]
report_copies.boxes = { G = ["H"], M = ["H"] }
settings.order = ["N", "M", "F", "H"]
"""
EXACT = "SET tidemark.max_lag = 0; SELECT k FROM boxes WHERE grp = '{}' AND k IN (1, 2) ORDER BY k"
# The keys lie on both sides of the deleted one, so that its file is compacted.
CHURN = """INSERT INTO boxes SELECT 'G', 3 * g, (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 30 + 0 * g)) FROM generate_series(-1000, 1000) g
ON CONFLICT (grp, k) DO UPDATE SET note = excluded.note"""


def after_reseed(is_cut):
    with cluster(TOML % '"N", "M", "F"', "--memory", "128") as (folder, sites):

        def write_at_m(k):
            patiently(sites["M"], f"INSERT INTO boxes VALUES ('M', {k}) ON CONFLICT DO NOTHING")
            if (k,) not in patiently(sites["H"], EXACT.format("M")):
                not_staged("H does not follow M")

        patiently(sites["N"], "CREATE TABLE boxes (grp text, k int, note text, PRIMARY KEY (grp, k))")
        patiently(sites["F"], "INSERT INTO boxes VALUES ('G', 1), ('G', 2)")
        apply(folder, TOML % '"N", "M"').check_returncode()
        time.sleep(2)
        if is_cut:
            fault(folder, "partition", "N", "M", "--no-detours")
        if patiently(sites["N"], "DELETE FROM boxes WHERE grp = 'G' AND k = 1") != 1:
            not_staged("the row was not deleted")
        time.sleep(7)
        # The store notes a deletion in a compaction, and sweeps it up to 2 s after a later flush.
        for _ in range(4):
            [patiently(sites["N"], CHURN) for _ in range(14)], time.sleep(4)
        holder, old = sites_of(folder)["H"]["nodes"][0], f"{folder}/../old"
        os.kill(holder["pid"], signal.SIGTERM)
        while is_alive(holder):
            time.sleep(0.05)
        shutil.copytree(holder["data_dir"], old)
        fault(folder, "start", "H")
        write_at_m(1)
        time.sleep(6)
        fault(folder, "kill", "H")
        shutil.rmtree(holder["data_dir"])
        shutil.move(old, holder["data_dir"])
        fault(folder, "start", "H")
        write_at_m(2)
        fault(folder, "heal")
        time.sleep(3)
        return {it: patiently(sites[it], EXACT.format("G")) for it in "NMH"}


control, seen = ThreadPoolExecutor().map(after_reseed, [False, True])
if not all(it == [(2,)] for it in control.values()):
    not_staged(f"the control has {control}")
any(isinstance(it, list) and (1,) in it for it in seen.values()) or seen == control or not_staged(f"the reads got {seen}")
verdict(seen != control, f"row 1 was deleted, and after the heal exact reads give {seen}")
