"""A port is lost just as it has proposed the switch that adds D, and D is lost too. Its removal needs D, which cannot be started.

Class: hang
Promise: P121, that a lost port can be retired.
Right outcome: the commands' own advice leads to the end, and the heir writes the port's rows.
"""

import json
import subprocess

from _steps import has_logged, take_turns
from _takeover import fault, patiently
from defaults import BIN, cluster, tidemark, verdict

OLD = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 5, C = 5 }, B = { C = 5 } }\n"
NEW = "sites = { A = 1, B = 1, C = 1, D = 1 }\nlinks = { A = { B = 5, C = 5, D = 5 }, B = { C = 5, D = 5 }, C = { D = 5 } }\n"
REST = 'standby.A = "B"\nsettings.order = {}\n'
WRITE = "INSERT INTO slots VALUES ('A', 1) ON CONFLICT (port) DO UPDATE SET n = 1"

with cluster(OLD + REST.format(list("ABC")), "--memory", "128") as (folder, sites):
    patiently(sites["A"], "CREATE TABLE slots (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)", 60)
    patiently(sites["A"], f"SET tidemark.await_standby = on; {WRITE}", 60)
    with open(f"{folder}/../new.toml", "w") as file:
        file.write(NEW + REST.format(list("ABCD")))
    # The change cannot go on without C.
    fault(folder, "kill", "C")
    with subprocess.Popen([BIN, "apply", file.name, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as apply:
        next(line for line in apply.stderr if b"has begun" in line), apply.kill()
    fault(folder, "pause", "D"), fault(folder, "start", "C")
    sites = json.load(open(f"{folder}/endpoints.json"))["sites"]
    take_turns(sites, ["BC", "A", "D"], lambda: any(has_logged(site, "proposing the step switch") for site in sites.values()))
    fault(folder, "kill", "A,D")
    named, tries = ["A"], []
    while len(tries) < 4 and (not tries or tries[-1].returncode):
        tries.append(tidemark(folder, "retire", *named, "--heir", "B", "--yes", "--lost", "--accept", "--timeout", "90"))
        named = ["A", "D"] if "D is away too" in tries[-1].stderr else named
    rows = patiently(sites["B"], "UPDATE slots SET n = n WHERE port = 'A' RETURNING n", 30)
    verdict(tries[-1].returncode or rows != [(1,)], f"retire said {[it.stderr[-200:] for it in tries]}, and the heir has {rows}")
