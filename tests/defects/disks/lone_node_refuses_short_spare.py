#!/usr/bin/python3
"""A site's only node does not start if its log's spare segment has been cut short, although that held nothing and the node had stopped gracefully.

`Replay::read` (crates/store/src/log/recovery.rs) cannot tell it from a segment that had frames, and a graceful stop leaves no record of where the log ended.
Correct: the node serves, with every row. It must still refuse a log that has lost frames: see lone_node_forgets_truncated_log.py.
"""
import glob, os, signal, time
from common import attempt, cluster, connect, is_alive, not_staged, seconds_until_write, sql, tidemark, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, sites):
    site, [node] = sites["A"], sites["A"]["nodes"]
    segments = lambda: sorted(glob.glob(f"{node['data_dir']}/raft-log/*.segment"))
    sql(connect(site), "CREATE TABLE notes (port text, id int, PRIMARY KEY (port, id)); INSERT INTO notes VALUES ('A', 1)")
    deadline = time.monotonic() + 20
    while len(segments()) < 2 and time.monotonic() < deadline:
        time.sleep(0.1)
    os.kill(node["pid"], signal.SIGTERM)
    while is_alive(node):
        time.sleep(0.05)
    if any(open(spare := segments()[-1], "rb").read()[4096:]):
        not_staged("the log has no empty spare")
    os.truncate(spare, 10)
    tidemark(folder, "fault", "start", node["name"])
    if seconds_until_write(site, "INSERT INTO notes VALUES ('A', 2)", 10) is None:
        verdict(True, f"the node does not serve: {open(node['log']).readlines()[-1].strip()}")
    rows = attempt(connect(site), "SELECT id FROM notes ORDER BY id")
    verdict(rows != [(1,), (2,)], f"the node serves, with {rows}")
