#!/usr/bin/python3
"""A view that was made in UTC shifts when it is made again from its text in another zone, and `retire --backup` judges rows in UTC."""

from common import cluster, connect, sql, tidemark, verdict

SINGAPORE = "-c timezone=Asia/Singapore"

with cluster("sites = { A = 1, B = 1 }\nlinks.A = { B = 5 }\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "SET TIME ZONE 'Z'")
    sql(a, "CREATE TABLE t (o text, id int, booked date, at timestamptz CHECK (at >= booked), PRIMARY KEY (o, id))")
    sql(a, "CREATE VIEW v AS SELECT * FROM t WHERE o = 'B' AND at >= '2027-03-01'")
    b = connect(sites["B"], options=SINGAPORE)
    hours = "generate_series(1, 20) g"
    sql(b, f"INSERT INTO t SELECT 'B', g, '2027-03-01', timestamptz '2027-03-01' + g * interval '1 hour' FROM {hours}")
    sql(b, "CREATE VIEW again AS " + sql(b, "SELECT pg_get_viewdef('v'::regclass)")[0][0])
    counts = [sql(b, f"SELECT count(*) FROM {view}") for view in ("v", "again")]
    tidemark(folder, "backup", f"{folder}/../saved", check=True)
    tidemark(folder, "fault", "kill", "B", check=True)
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--backup", f"{folder}/../saved", "--yes", "--accept")
    counts.append(sql(a, "SELECT count(*) FROM t WHERE o = 'B'"))
    verdict(counts != [[(13,)], [(13,)], [(20,)]], f"{counts}; {retired.stderr[-300:]!r}")
