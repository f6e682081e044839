#!/usr/bin/python3
"""A block that reads rows in no order must commit, even if its node and the leader have planned the query from different samples."""

from common import attempt, cluster, connect_node, leader, not_staged, sql, verdict

QUERY = "SELECT id FROM t WHERE a < 20 AND b < 20"

with cluster("[sites]\nA = 3\n") as (folder, sites):
    first = leader(folder, "A", sites["A"]["nodes"])
    leading = connect_node(sites["A"], first)
    other = connect_node(sites["A"], next(node for node in sites["A"]["nodes"] if node["name"] != first["name"]))
    sql(leading, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a); CREATE INDEX ON t (b)")
    sql(leading, "INSERT INTO t SELECT i, i, 19 - i % 20 FROM generate_series(1, 5000) i")
    earlier = sql(leading, QUERY)
    sql(other, "UPDATE t SET a = b, b = a WHERE id >= 20")
    sql(other, "BEGIN")
    later = sql(other, QUERY)
    if earlier == later or sql(leading, QUERY) == later:
        not_staged("both nodes give the rows in one order")
    sql(other, "INSERT INTO t VALUES (0, 100, 100)")
    got = attempt(other, "COMMIT")
    verdict(got != -1, f"COMMIT got {got}")
