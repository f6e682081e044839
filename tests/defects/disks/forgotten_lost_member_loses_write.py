"""`--lost-member` is left on after that node has returned. One old disk then loses a write that the returned node has.

Class: loss
Promise: P1 and P56: an acknowledged write survives while only a minority of the disks is at fault.
Cause: the flag held at every later start.
Right outcome: the site waits for the third node, and has the row.
"""

import shutil
import subprocess

from _takeover import fault, patiently
from defaults import cluster, not_staged, verdict

with cluster("[sites]\nA = 3\n", "--memory", "128") as (folder, sites):
    site, flagged = sites["A"], {}
    commands = [open(f"/proc/{node['pid']}/cmdline").read().split("\0")[:-1] for node in site["nodes"]]
    disk = site["nodes"][0]["data_dir"]

    def start(*members):
        for member in members:
            flagged[member] = subprocess.Popen([*commands[member], "--lost-member", "A-3"], stderr=subprocess.DEVNULL)

    def stop(*members):
        for process in [flagged.pop(member) for member in members]:
            process.kill(), process.wait()

    def await_serving(node):
        patiently({"dsn": f"{site['dsn'].split('@')[0]}@127.0.0.1:{node['port']}/tidemark"}, "SELECT 1", 90)

    def write(text):
        if not isinstance(answer := patiently(site, text, 90), int):
            not_staged(f"{text}: {answer}")

    try:
        write("CREATE TABLE IF NOT EXISTS t (n integer PRIMARY KEY)")
        for node in site["nodes"]:
            await_serving(node)
        fault(folder, "kill", "A"), start(0, 1)
        write("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
        # The flag holds at a second restart too, while the node is still away.
        stop(0, 1), shutil.copytree(disk, f"{folder}/old"), start(0, 1)
        write("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")
        fault(folder, "start", "A-3")
        await_serving(site["nodes"][2]), stop(1)
        write("INSERT INTO t VALUES (3) ON CONFLICT DO NOTHING")
        stop(0), fault(folder, "kill", "A-3"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk), start(0, 1)
        READ = "SET tidemark.max_lag = 0; SELECT n FROM t ORDER BY n"
        early = patiently(site, READ, 8)
        if not isinstance(early, list):
            fault(folder, "start", "A-3")
        rows = patiently(site, READ, 90)
    finally:
        stop(*flagged)
    verdict(rows != [(1,), (2,), (3,)], f"without the third node the site answers {early}, and in the end {rows}")
