"""After `deploy --rotate shut`, the new operator's folder says that each node which has yet to reload is DOWN, and advises `retire --lost`.

Class: promise (a regression: d253b174 passes)
Promise: docs/secrets.md: a rotation has no outage, and "From here on operators need the new `operator` folder". That step tells the operator to
  see who leads. While it is rolled out, neither the old folder nor the new reaches all nodes.
Cause: crates/tidemark/src/commands/deploy/keys.rs: since b59bf56e, `signer_for_operators` has admin ports show the OLD authority at `switch`, while
  at `shut` the operator trusts only the new one (`authorities_of_nodes`).
Right outcome: with one of two nodes reloaded, the new folder says "All is well".
"""

import shutil
import signal
import subprocess

from _deployed import Deployed, addresses
from _limits import becomes
from defaults import BIN, not_staged, verdict

toml = "[sites]\nA = [{}]\nB = [{}]\n[links]\nA.B = 10\n[settings]\nadmin_sites = ['A']\n".format(*addresses(2))
with Deployed(BIN, toml) as it:

    def rotate(step, *names):
        subprocess.run(
            [BIN, "deploy", it.file(toml), "--out", f"{it.tmp}/prod", "--rotate", step], check=True, capture_output=True
        )
        for name in names:
            before = str(it.log(name)).count("reloaded the cert")
            shutil.copytree(f"{it.tmp}/prod/nodes/{name}", f"{it.tmp}/etc/{name}", dirs_exist_ok=True)
            it.nodes[name].send_signal(signal.SIGHUP)
            becomes(lambda name=name, before=before: str(it.log(name)).count("reloaded the cert") > before, 20) or not_staged(
                "no reload"
            )

    (
        it.install("A-1", "B-1"),
        it.ask("A", "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)") or not_staged(it.error),
    )
    rotate("trust", "A-1", "B-1"), rotate("switch", "A-1", "B-1")
    rotate("shut", "A-1")
    it.ask("B", "INSERT INTO t VALUES ('B')") or not_staged(it.error)
    is_well, seen = becomes(lambda: "All is well" in it.run("status").stdout, 30), it.run("status").stdout[:140]
verdict(not is_well, f"while both sites serve, the new folder says {seen!r}")
