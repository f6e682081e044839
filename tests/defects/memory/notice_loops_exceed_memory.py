#!/usr/bin/python3
"""Readers that raise notices in endless loops take a node to several times its budget.

Promise (P64): the node "neither crashes nor passes its memory budget by much". The limit is twice the budget: as many oversized queries stay under that.
"""
import threading
from common import attempt, cluster, connect, is_alive, sql, verdict

BUDGET_MIB, CONNECTIONS = 256, 64

with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (_, sites):
    site, node, answers = sites["A"], sites["A"]["nodes"][0], set()
    sql(connect(site), "CREATE ROLE guest LOGIN PASSWORD 'guest' IN ROLE tidemark_reader")
    loop = lambda guest: answers.add(attempt(guest, "DO $$ BEGIN LOOP RAISE NOTICE 'x'; END LOOP; END $$"))
    threads = [threading.Thread(target=loop, args=[connect(site, user="guest", password="guest")]) for _ in range(CONNECTIONS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if not is_alive(node):
        verdict(True, "the node died")
    peak = next(int(line.split()[1]) for line in open(f"/proc/{node['pid']}/status") if line.startswith("VmHWM")) >> 10
    verdict(peak > 2 * BUDGET_MIB, f"the node reached {peak} MiB on a budget of {BUDGET_MIB}, and answered {answers}")
