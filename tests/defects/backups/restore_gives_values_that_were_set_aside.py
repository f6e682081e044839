#!/usr/bin/python3
"""A block has drawn values after its own setval, and is still open during a backup. The restored cluster gives those values again.

The backup had the site's counter (crates/sql/src/dump/state.rs), but not the values that were set aside beyond it.
Promise: no value is given twice, whatever fails, and a restore goes on after the values of its backup (docs/tables.md).
"""
from common import cluster, connect, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"
DRAW = "SELECT nextval('up'), -nextval('down'), nextval('fresh') FROM generate_series(1, 3)"

with cluster(TOML, "--memory", "128") as (folder, sites), cluster(TOML, "--memory", "128") as (new_folder, new_sites):
    block = connect(sites["A"])
    sql(block, "CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE fresh")
    sql(block, "SELECT nextval('up'), nextval('down')")
    sql(block, "BEGIN; SELECT setval('up', 1), setval('down', -1), setval('fresh', 1)")
    before = sql(block, DRAW)
    tidemark(folder, "backup", f"{folder}-backup", check=True)
    tidemark(new_folder, "restore", f"{folder}-backup", check=True)
    after = sql(connect(new_sites["A"]), DRAW)
    verdict(min(after[0]) <= max(before[-1]), f"the block drew {before}, and the restored cluster gave {after}")
