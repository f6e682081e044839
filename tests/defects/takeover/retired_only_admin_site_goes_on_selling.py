"""A lost port that was the only admin site turns up after its retirement, reaches the new admin site, and goes on acknowledging writes.

Class: loss
Promise: docs/lost-port.md, "If the port turns up": "A node of it that reaches one of the `admin_sites` logs that, and exits." P15: "No slot
is sold twice". P1. The port was stopped when it was retired, by the manual's steps, and no link is cut.
Cause: `Handshake::dial` (crates/server/src/peer/handshake.rs) believes the news of its removal only from a site that may administer by the
retired node's own plan. After the manual's "add a survivor to the admin_sites", that plan names no survivor, so it believes nobody.
Right outcome: the node exits, or at least refuses writes, as it does in the control, whose survivor was an admin site from the start.
"""

import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _deployed import Deployed, addresses
from defaults import BIN, LOST, failed, not_staged, verdict

SELL = "UPDATE slots SET buyer = '{}' WHERE port = 'A' AND n = 1 AND buyer IS NULL"


def outcome(admin_sites):
    """How many slots the heir and the retired port have sold, of one, and the last of that port's log."""
    a, b, c = addresses(3)
    toml = (
        f"[sites]\nA = [{a}]\nB = [{b}]\nC = [{c}]\n[links]\nA = {{ B = 20, C = 20 }}\nB = {{ C = 20 }}\n"
        f'[standby]\nA = "B"\n[settings]\nadmin_sites = {json.dumps(admin_sites)}\n'
    )
    with Deployed(BIN, toml) as it:
        it.install("A-1", "B-1", "C-1")
        if (
            it.ask(
                "A",
                "CREATE TABLE slots (port text, n integer, buyer text, PRIMARY KEY (port, n)); INSERT INTO slots VALUES ('A', 1)",
            )
            is None
        ):
            not_staged(f"the cluster does not serve: {it.error}")
        it.ask("B", "SET tidemark.max_lag = 0; SELECT * FROM slots WHERE port = 'A'")
        it.stop("A-1", how=signal.SIGKILL)

        def retire():
            return it.run("retire", "A", "--heir", "B", "--yes", *LOST, "--accept", "--timeout", "40")

        retired = retire()
        if "add a survivor to the admin_sites" in retired.stdout:
            path = f"{it.operator}/resolved-cluster.toml"
            edited = re.sub(r"admin_sites = \[", 'admin_sites = ["B", ', open(path).read())
            for name in [path, f"{it.tmp}/etc/B-1/cluster.toml", f"{it.tmp}/etc/C-1/cluster.toml"]:
                with open(name, "w") as file:
                    file.write(edited)
            it.stop("B-1", "C-1")
            it.start("B-1", "C-1")
            it.ask("B", "SELECT 1"), it.ask("C", "SELECT 1")
            retired = retire()
        if retired.returncode or it.ask("B", SELL.format("at the heir")) != 1:
            failed(f"the heir has not taken over: {retired.stdout}")
        it.start("A-1")
        time.sleep(15)
        return 1 + (it.ask("A", SELL.format("at the retired port"), limit=5) or 0), [
            line for line in it.log("A-1") if "retired" in line
        ][-1:]


with ThreadPoolExecutor() as pool:
    control, trial = pool.map(outcome, [["A", "B"], ["A"]])
if control[0] != 1:
    not_staged(f"the control sells twice too: {control}")
verdict(
    trial[0] != 1,
    f"15 s after the port's return, one slot was sold {trial[0]} times, and in the control once. Its log: {trial[1]}",
)
