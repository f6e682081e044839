"""While its owner hands over to an heir, a forwarded insert of one row is told that it writes two sites' rows.

Class: refusal
Cause: the sender explained the old owner's refusal by the new plan.
Right outcome: each insert commits or gets 55T02, and the heir has those that committed.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from _limits import must, patiently
from defaults import cluster, connect, sql, verdict

CLUSTER = """
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 100, C = 10 }, B = { C = 10 } }
accepts_writes = { A = ["B"] }
"""

with cluster(CLUSTER) as (folder, sites):
    sql(connect(sites["B"]), "CREATE TABLE t (port text, k int, PRIMARY KEY (port, k))")
    keys, is_over = itertools.count(), threading.Event()
    outcomes: list[str] = []

    def insert() -> None:
        connection = connect(sites["B"])
        while not is_over.wait(0.01):
            try:
                sql(connection, f"INSERT INTO t VALUES ('A', {next(keys)})")
                outcomes.append("ok")
            except psycopg2.Error as error:
                outcomes.append(str(error.pgcode))

    with ThreadPoolExecutor(16) as pool:
        clients = [pool.submit(insert) for _ in range(16)]
        try:
            must(folder, "retire", "A", "--heir", "C", "--yes")
        finally:
            is_over.set()
    for client in clients:
        client.result()
    [(rows,)] = patiently(sites["C"], "SET tidemark.max_lag = 0; SELECT count(*) FROM t WHERE port = 'A'")
committed = outcomes.count("ok")
is_wrong = "42501" in outcomes or not committed <= rows <= committed + outcomes.count("40003")
verdict(is_wrong, f"{rows} rows after { ({it: outcomes.count(it) for it in set(outcomes)}) }")
