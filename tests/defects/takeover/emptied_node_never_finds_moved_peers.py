"""A node whose disk is replaced never serves again, if `apply` has given the other nodes of its site new addresses.

Class: hang
Promise: P53: "After every fault has ended, each node serves and votes again with no operator, if only a minority of disks was at fault."
docs/changing-the-cluster.md: "The other nodes need neither a restart nor the new file". docs/runbook-disks.md: "start it with an empty
data folder. It needs no flag."
Cause: `Directory` (crates/server/src/directory.rs) has the addresses of the node's old file until the core has a later plan, and that is only in
the snapshot. The moved nodes call the empty one, but it fetches a snapshot by dialling them at their old addresses.
Right outcome: the node catches up, and serves all rows.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _deployed import Deployed, addresses
from defaults import BIN, failed, not_staged, verdict


def outcome(moves, gets_new_file):
    """None if A-3 serves again on an empty disk."""
    *nodes, spare, other = addresses(5)

    def file():
        return f"[sites]\nA = [{', '.join(nodes)}]\n"

    # A short log only spares the script the writes after which any site has trimmed its log.
    with Deployed(BIN, file(), "--log-kept-mib", "16") as it:
        it.install("A-1", "A-2", "A-3")
        if it.ask("A", "CREATE TABLE notes (port text, n integer, body text, PRIMARY KEY (port, n))") is None:
            not_staged(f"the site does not serve: {it.error} {it.log('A-1')[-3:]}")
        for index, address in enumerate([spare, other][:moves]):
            nodes[index], name = address, f"A-{index + 1}"
            it.run("apply", it.file(file()), "--timeout", "5")
            it.stop(name)
            it.install(name)
            applied = it.run("apply", it.file(file()), "--timeout", "20")
            if applied.returncode or it.ask("A", "SELECT 1", index) is None:
                failed(f"{name} has not moved: {applied.stdout}")
            time.sleep(2)
        for batch in range(30):
            it.ask(
                "A",
                f"INSERT INTO notes SELECT 'A', {batch} * 100 + n, repeat(md5(n::text), 600) FROM generate_series(1, 100) n ON CONFLICT DO NOTHING",
            )
        time.sleep(5)
        it.stop("A-3", how=signal.SIGKILL)
        shutil.rmtree(f"{it.tmp}/data/A-3")
        (it.install if gets_new_file else it.start)("A-3")
        if it.ask("A", "SELECT count(*) FROM notes WHERE port = 'A'", 2, limit=40) != [(3000,)]:
            return "\n".join([*it.log("A-3")[-3:], it.run("status", "A").stdout[:900]])


with ThreadPoolExecutor() as pool:
    control, one, two = pool.map(outcome, [2, 1, 2], [True, False, False])
if control:
    not_staged(f"with the new file the node does not serve either: {control}")
print(one or "", two or "", sep="\n")


def state(seen):
    return "does not serve after 40 s" if seen else "serves"


verdict(bool(one or two), f"beside one moved node it {state(one)}, beside two it {state(two)}; with the new file it serves")
