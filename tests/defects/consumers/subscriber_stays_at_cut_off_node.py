"""A subscription that is made as the manual shows gets nothing while the first node of its list is cut off, although the site goes on.

Class: promise
Promise: docs/replication.md: "name all the nodes of one site", and "any node serves" a slot. The stream is said to wait only while a held
port is out of reach or the site cannot write. A long cut lets the slot be overrun.
Cause: a node that is cut off takes the login as one for reads (crates/session/src/settings.rs, report_as_standby), also with
replication=database. crates/session/src/session/replication/mod.rs, find_slot, then gives 55T02 after 20 s. libpq moves on only when a
login is refused, so each new try goes to the same node.
Right outcome: the row arrives, as it does with target_session_attrs=read-write. Such a node could refuse a replication login with 57P03.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from urllib.parse import urlparse

from defaults import cluster, connect, connect_node, leader, not_staged, sql, tidemark, verdict


@contextlib.contextmanager
def postgresql():
    programs = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    owner = ["runuser", "-u", "postgres", "--"] * (os.geteuid() == 0)
    with tempfile.TemporaryDirectory() as data:
        if owner:
            shutil.chown(data, "postgres")

        def run(program, *words):
            subprocess.run([*owner, f"{programs}/{program}", "-D", data, *words], check=True, capture_output=True, cwd=data)

        run("initdb", "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C", "-E", "UTF8")
        run("pg_ctl", "-l", f"{data}/log", "-o", f"-k {data} -c listen_addresses= -c wal_retrieve_retry_interval=500", "start")
        try:
            yield connect({"dsn": f"host={data} user=postgres"})
        finally:
            run("pg_ctl", "-m", "immediate", "stop")


def arrives(warehouse, table, limit):
    deadline = time.monotonic() + limit
    while not (rows := sql(warehouse, f"SELECT id FROM {table}")) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(rows)


with cluster("[sites]\nA = 3\n") as (folder, sites), postgresql() as warehouse:
    site, login = sites["A"], urlparse(sites["A"]["dsn"])
    leading = leader(folder, "A", site["nodes"])
    a, nodes = connect_node(site, leading), sorted(site["nodes"], key=lambda node: node is leading)
    hosts, ports = (",".join(str(node[part]) for node in nodes) for part in ("host", "port"))
    address = f"host={hosts} port={ports} dbname=tidemark user={login.username} password={login.password}"
    for name, more in ("control", "target_session_attrs=read-write"), ("plain", ""):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY); CREATE PUBLICATION {name} FOR TABLE {name}")
        sql(warehouse, f"CREATE TABLE {name} (id integer PRIMARY KEY)")
        time.sleep(0.2)
        options = "WITH (copy_data = false, enabled = false)"
        sql(warehouse, f"CREATE SUBSCRIPTION {name} CONNECTION '{address} {more}' PUBLICATION {name} {options}")
    tidemark(folder, "fault", "partition", nodes[0]["name"], "rest").check_returncode()
    time.sleep(3)
    sql(a, "INSERT INTO control VALUES (1); INSERT INTO plain VALUES (1)")
    sql(warehouse, "ALTER SUBSCRIPTION control ENABLE; ALTER SUBSCRIPTION plain ENABLE")
    if not arrives(warehouse, "control", 20):
        not_staged("the row did not arrive with target_session_attrs=read-write either")
    has_arrived = arrives(warehouse, "plain", 45)
verdict(not has_arrived, f"the row came with target_session_attrs, and {'also' if has_arrived else 'not in 45 s'} without")
