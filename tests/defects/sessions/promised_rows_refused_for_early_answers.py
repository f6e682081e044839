#!/usr/bin/python3
"""Under a request id, a write of 100,000 small rows gets 54000 if its client fetches their RETURNING with a Flush.

Promise: a transaction may write 100,000 rows or 32 MiB (P8).
"""
from common import cluster, connect, sql, verdict
from pipelines import at_once, flushed, request

with cluster("[sites]\nA = 1\n") as (_, sites):
    site, wrong = sites["A"], []
    admin = connect(site)
    sql(admin, "SET statement_timeout = '60s'")
    # The answers of the wide rows are too large to keep.
    for table, width in ("narrow", 100), ("wide", 300):
        sql(admin, f"CREATE TABLE {table} (a int, b int, c int, d int, e text)")
        text = f"INSERT INTO {table} SELECT n, n, n, n, repeat('x', {width}) FROM generate_series(1, 100000) n RETURNING *"
        first, *repeats = [request(site, table, *send(text)) for send in (flushed, flushed, at_once)]
        if isinstance(first, str) or repeats != ([first] * 2 if table == "narrow" else ["40003", "55T05"]):
            wrong.append(f"{table} rows got {[str(told)[:20] for told in (first, *repeats)]}")
        elif sql(admin, f"SELECT count(*) FROM {table}") != [(100000,)]:
            wrong.append(f"{table} rows were not written once")
    verdict(bool(wrong), "; ".join(wrong) or "all rows were written once")
