"""A read whose answer was large enough to go to disk was recorded under its request id without its rows, so its repeat got none."""

from common import cluster, connect, sql, verdict

READ = "SET tidemark.request_id = 'report'; SELECT repeat('x', 1000000) FROM log"

with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    client = connect(sites["A"])
    sql(client, "SET statement_timeout = '60s'")
    sql(client, "CREATE TABLE log (n int)")
    sql(client, "INSERT INTO log SELECT generate_series(1, 20)")
    counts = [len(sql(client, READ)) for _ in range(2)]
    verdict(counts != [20, 20], f"the read and its repeat had {counts} rows")
