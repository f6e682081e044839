"""`[backup]` is added by restarting nodes with a new file, and one node is missed. Once that node leads, nothing is saved, and `status` says "All is well".

Class: loss
Promise: docs/continuous-backups.md: if a node fails, "The next leader goes on where the last had got to", and "`status` says when a backup is behind". Not a known limit.
Cause: outside `apply`, each node takes its settings from its own file (`Context::prefer_configured`, crates/core/src/context.rs), and nothing compares them.
Right outcome: the site goes on saving, or `status` or the nodes object to the difference.
"""

import json
import tempfile
import time

from _deployed import Deployed, addresses
from _limits import becomes, check
from defaults import BIN, not_staged, verdict


def run(renewed):
    with tempfile.TemporaryDirectory() as store, Deployed(BIN, toml := f"[sites]\nA = [{', '.join(addresses(3))}]\n") as it:
        url, leading = (
            f"file://{store}",
            lambda: json.JSONDecoder().raw_decode(it.run("status", "--json").stdout)[0]["sites"]["A"]["leader"],
        )

        def serves(name):
            return (it.ask("A", "SELECT count(*) FROM t", node=int(name[2]) - 1, limit=8), time.sleep(1))

        def write():
            return it.ask("A", "BEGIN; INSERT INTO t VALUES (1); COMMIT; SHOW tidemark.position", limit=5)

        def saves(at):
            return bool(at) and becomes(lambda: not check(url, "--until", at[0][0]).returncode, 10)

        it.install("A-1", "A-2", "A-3"), it.ask("A", "CREATE TABLE t (n integer)") or not_staged(it.error)
        it.deploy(toml + f'[backup]\nto = "{url}"\n')
        for name in renewed:
            it.stop(name), it.install(name), serves(name)
        seen = []
        for wanted in (("A-1", "A-3"), ("A-2",)):
            for _ in range(10):
                if (name := leading()) in wanted:
                    break
                name and (it.stop(name), it.start(name), serves(name))
            else:
                return (
                    seen + [(False, False)] if "All is well" not in it.run("status").stdout else not_staged(f"{wanted} never led")
                )
            seen.append((saves(write()), "All is well" in it.run("status").stdout))
        return seen


if (control := run(["A-1", "A-2", "A-3"])) != [(True, True)] * 2:
    not_staged(f"with the new file at every node: {control}")
seen = run(["A-1", "A-3"])
verdict(seen[-1] == (False, True), f"(a write is saved, all is well) before and after the failover: {seen}")
