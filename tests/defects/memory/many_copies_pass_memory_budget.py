#!/usr/bin/python3
"""Forty roles that each COPY one row of large arrays take a node to over twice its memory budget.

Correct: the node stays near its pool and one statement's overdraft, which come to 448 MiB. Any error passes.
"""
import contextlib, io, threading
import psycopg2
from common import cluster, connect, is_alive, sql, verdict

BUDGET_MIB, PEAK_MIB_MAX, ROLES, ROUNDS = 256, 512, 40, 3
ROW = ("A" + ("\t{" + "1," * 990000 + "1}") * 4 + "\n").encode()


def send(connection):
    with contextlib.suppress(psycopg2.Error):
        sql(connection, "SET statement_timeout = '5s'")
        connection.cursor().copy_expert("COPY t FROM STDIN", io.BytesIO(ROW))


with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (_, sites):
    site, node = sites["A"], sites["A"]["nodes"][0]
    users = "".join(f"; CREATE USER till{n} PASSWORD 'till' IN ROLE tidemark_writer" for n in range(ROLES))
    sql(connect(site), "SET statement_timeout = '60s'; CREATE TABLE t (port text PRIMARY KEY, a int[], b int[], c int[], d int[]) WITH (tidemark.owner_column = port)" + users)
    tills = [connect(site, user=f"till{n}", password="till") for n in range(ROLES)]
    for _ in range(ROUNDS):
        threads = [threading.Thread(target=send, args=(till,)) for till in tills]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        if not is_alive(node):
            verdict(True, "the node died")
    peak = next(int(line.split()[1]) for line in open(f"/proc/{node['pid']}/status") if line.startswith("VmHWM")) >> 10
    verdict(peak > PEAK_MIB_MAX, f"the node's peak was {peak} MiB, on a budget of {BUDGET_MIB}")
