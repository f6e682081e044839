"""A session whose temporary table was swept away during a cut must not read the lasting table of that name in its place.

Promise: docs/reports.md, "Temporary tables".
"""

import time

from _limits import must
from defaults import attempt, cluster, connect, connect_node, leader, sql, verdict


def settled(connection, text):
    """Its answer once the node is back in touch."""
    for _ in range(300):
        if (answer := attempt(connection, text)) == "55P03" or isinstance(answer, list):
            return answer
        time.sleep(0.1)
    return answer


with cluster("[sites]\nA = 3\n") as (folder, sites):
    site = sites["A"]
    sql(connect(site), "CREATE TABLE t (v text PRIMARY KEY); INSERT INTO t VALUES ('lasting')")
    leading = leader(folder, "A", site["nodes"])
    follower = next(node for node in site["nodes"] if node["name"] != leading["name"])
    session, rival = connect_node(site, follower), connect_node(site, leading)
    sql(session, "CREATE TEMP TABLE t AS SELECT 'temporary' AS v")
    sql(session, "SELECT pg_advisory_lock(1)")
    must(folder, "fault", "partition", follower["name"], "rest")
    sql(rival, "SET statement_timeout = 120000")
    sql(rival, "SELECT pg_advisory_lock(1)")
    sql(rival, "CREATE TEMP TABLE sweeps (n int)")
    sql(rival, "INSERT INTO t VALUES ('later')")
    position = sql(rival, "SHOW tidemark.position")[0][0]
    must(folder, "fault", "heal")
    sql(session, f"SET tidemark.after = '{position}'")
    lost = settled(session, "TABLE t")
    sql(session, "DISCARD TEMP")
    afterwards = settled(session, "SELECT count(*) FROM t")
verdict((lost, afterwards) != ("55P03", [(2,)]), f"it read {lost}, and {afterwards} after DISCARD TEMP")
