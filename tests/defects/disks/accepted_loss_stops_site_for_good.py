#!/usr/bin/python3
"""After `--accept-loss`, a site whose holder has updates that it has lost stops, and can only be retired.

A site cannot take its own updates back from a holder, and a holder cannot go back. So the site stops (`settle_doubt` in crates/core/src/leader/sender.rs).
Two of its three disks are lost, which is more than is promised. But the flag "lets the site go on" (docs/deploying.md), and here it does not.
Correct: the site takes writes, and its holder has the same rows.
"""
import re, subprocess, time
from common import attempt, cluster, connect, connect_node, leader, not_staged, seconds_until_write, sql, tidemark, verdict

TOML = '[sites]\nA = 3\nB = 1\n[links]\nA = { B = 5 }\n[copies.notes]\nA = ["B"]\n'
ROWS = "SET tidemark.max_lag = 0; SET statement_timeout = '10s'; SELECT id FROM notes WHERE port = 'A' ORDER BY id"

with cluster(TOML, "--memory", "128") as (folder, sites):
    site, b = sites["A"], connect(sites["B"])
    fault, logs = lambda *words: tidemark(folder, "fault", *words, check=True), lambda: "".join(open(it["log"]).read() for it in site["nodes"])
    first = leader(folder, "A", site["nodes"])
    second, stale = (node for node in site["nodes"] if node is not first)
    a, command = connect_node(site, first), open(f"/proc/{stale['pid']}/cmdline").read().split("\0")[:-1]
    sql(a, "CREATE TABLE notes (port text, id int, PRIMARY KEY (port, id))")
    time.sleep(1)
    fault("kill", stale["name"])
    sql(a, "INSERT INTO notes VALUES ('A', 1)")
    if attempt(b, ROWS) != [(1,)]:
        not_staged("the holder did not get the row")
    fault("kill", first["name"], second["name"])
    fault("wipe", first["name"], second["name"])
    fault("start", "A")
    deadline = time.monotonic() + 30
    while not (term := re.search(r"--accept-loss (\d+)", logs())):
        if time.monotonic() > deadline:
            not_staged("the site did not ask for --accept-loss")
        time.sleep(0.2)
    fault("kill", stale["name"])
    with open(stale["log"], "a") as log:
        subprocess.Popen([*command, "--accept-loss", term[1]], stdout=log, stderr=log)
    # It may take a write before it has heard from its holder.
    seconds_until_write(site, "INSERT INTO notes VALUES ('A', 2) ON CONFLICT DO NOTHING", 10)
    time.sleep(3)
    if seconds_until_write(site, "INSERT INTO notes VALUES ('A', 3) ON CONFLICT DO NOTHING", 5) is None:
        if "has later data from this site" not in logs():
            not_staged("the site takes no writes, but has not stopped for its holder")
        verdict(True, "the site has stopped, since its holder \"has later data from this site\"")
    at_a, at_b = attempt(connect(site), ROWS), attempt(b, ROWS)
    verdict(at_a != at_b, f"the site goes on with {at_a}, and its holder has {at_b}")
