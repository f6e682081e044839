"""A port is lost at the step `switch` of adding another. `retire --backup URL` then refuses for good, as the new port has saved nothing.

Class: hang
Promise: docs/changing-the-cluster.md: a retirement from `switch` on "completes the change". docs/lost-port.md: "Give --backup from the first run on".
Cause: `choose_for` waits for every survivor's backup. A joining site saves only once the change has ended, which needs the retirement.
Right outcome: the heir has the sale. With `control`, B is lost after the change.
"""

import subprocess
import sys
import time
from pathlib import Path

from _continuous import becomes, store
from _limits import must, patiently, said
from _steps import has_logged
from defaults import BIN, cluster, not_staged, tidemark, verdict


def toml(sites, url):
    links = "".join(f"{a}.{b} = 150\n" for a in sites for b in sites if a < b)
    return "[sites]\n" + "".join(f"{it} = 1\n" for it in sites) + f'[links]\n{links}[backup]\nto = "{url}"\n'


with store() as (_, url), cluster(toml("ABC", url), "--memory", "256") as (folder, sites):
    patiently(sites["A"], "CREATE TABLE sales (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"), time.sleep(1)
    patiently(sites["B"], "INSERT INTO sales VALUES ('B')") == 1 or not_staged("no sale")
    (file := Path(folder, "next.toml")).write_text(toml("ABCE", url))
    must(folder, "fault", "slow", "B", "300")
    command = subprocess.Popen([BIN, "apply", file, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    becomes(lambda: has_logged(sites["B"], 'stage="switch"'), 60, 0.005) or not_staged("the change has not got that far")
    command.wait() if "control" in sys.argv else command.kill()
    must(folder, "fault", "partition", "B", "rest"), time.sleep(3), must(folder, "fault", "kill", "B")
    for _ in range(3):
        done = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept")
        time.sleep(5 * done.returncode)
    rows = patiently(sites["A"], "SELECT * FROM sales WHERE port = 'B'", 3)
verdict(rows != [("B",)], f"the heir has {rows}; retire says: {said(done)[-220:]}")
