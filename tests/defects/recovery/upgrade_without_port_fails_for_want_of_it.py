"""`upgrade --without C` cannot go on without C, if another site has a copy of C's rows that a foreign key on a generated column reads.

After a minute it fails with 55T02, and advises to "name that site in --without". With `leave_behind = false` it does not end either,
for any table with an enum at a site below C.

Class: promise
Promise: docs/upgrading.md: "a port is away: `upgrade --without SITE` goes on".
Cause: crates/tidemark/src/commands/upgrade.rs, `mend_older_rows`, skips only the absent site's own rows. Each step at the others runs
under `max_lag = 0`, and `lacks_parent` (crates/sql/src/run/index.rs) reads the stalled copy.
Right outcome: it goes on, and says what it has not checked. In the control, the key's column is an ordinary one, and sites leave behind.
"""

import os
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

import defaults
from _continuous import apply, sites_of
from _takeover import fault, patiently
from defaults import not_staged, tidemark, verdict

STORED = Path(defaults.__file__).resolve().parents[1] / "stored/d35c3701-spoilt.tar.xz"
TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n[copies.voyages]\nC = ["A"]\n'
CALLS = (
    "CREATE TABLE calls (port text, id integer, origin text, voyage integer {}, PRIMARY KEY (port, id),"
    " FOREIGN KEY (origin, voyage) REFERENCES voyages)"
)


def upgrade(column, settings=""):
    with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED) as archive:
        archive.extractall(tmp)
        folder = f"{tmp}/data"
        tidemark(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
        try:
            apply(folder, TOML + settings).check_returncode()
            sites = sites_of(folder)
            patiently(sites["A"], "CREATE TABLE voyages (port text, id integer, PRIMARY KEY (port, id)); " + CALLS.format(column))
            patiently(sites["C"], "INSERT INTO voyages VALUES ('C', 1)")
            if (made := patiently(sites["A"], "INSERT INTO calls (port, id, origin) VALUES ('A', 100, 'C')")) != 1:
                not_staged(f"the insert gave {made}")
            fault(folder, "kill", "C"), time.sleep(3)
            return tidemark(folder, "upgrade", "--without", "C", timeout=100)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess([], 1, "", "it has not ended in 100 s")
        finally:
            tidemark(folder, "down")


if (control := upgrade("DEFAULT 1")).returncode:
    not_staged(f"the control: {control.stderr}")
ends = [upgrade("GENERATED ALWAYS AS (id / 100) STORED"), upgrade("DEFAULT 1", "[settings]\nleave_behind = false\n")]
verdict(any(it.returncode for it in ends), [it.stderr[:250] or "the format has changed" for it in ends])
