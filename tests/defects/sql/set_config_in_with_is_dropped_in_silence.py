"""A `set_config` in a WITH or a subquery whose column is not used is neither run nor refused. A sale takes effect twice, or is lost.

Class: loss
Promise: P93 (0A000, never ignored in silence), P92, and so P73 and P151.
Right outcome: 0A000, as with MATERIALIZED (run with `control`), or else the setting takes effect.
"""

import sys

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nK = 1\n[links]\nP = { S = 5, K = 5 }\nS = { K = 5 }\n[standby]\nP = "S"\n'
AS = "AS MATERIALIZED" if "control" in sys.argv else "AS"


def sell(n, name, value):
    insert = f"INSERT INTO sales SELECT 'P', gen_random_uuid(), {n} FROM s"
    return attempt(connect(sites["P"]), f"WITH s {AS} (SELECT set_config('{name}', '{value}', true)) {insert}")


def count(site, n):
    return patiently(sites[site], f"SELECT count(*) FROM sales WHERE port = 'P' AND n = {n}")[0][0]


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    patiently(sites["P"], "CREATE TABLE sales (port text, id uuid, n integer, PRIMARY KEY (port, id))", 60)
    repeated = [sell(1, "tidemark.request_id", "r") for _ in range(2)]
    rows = count("P", 1)
    fault(folder, "kill", "S")
    awaited = sell(2, "tidemark.await_standby", "on")
    fault(folder, "kill", "P"), fault(folder, "start", "S"), take_over(folder, "P", "S")
    kept = count("S", 2)
verdict(
    rows > 1 or awaited == 1 and not kept,
    f"two tries under one id got {repeated} and left {rows} rows; an awaited sale with the standby down got {awaited}, and {kept} outlived the port",
)
