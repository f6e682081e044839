#!/usr/bin/python3
"""One statement takes a small node to over twice its memory budget (P64), since a transaction's limit has a floor.

Correct: the node stays under twice its budget. Any error passes.
"""

from common import attempt, cluster, connect, verdict

BUDGET_MIB = 128
VARIABLES = "".join(f"v{n} text := repeat('{n}', 30000000);" for n in range(9))

with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (_, sites):
    block = f"DO $$ DECLARE {VARIABLES} BEGIN INSERT INTO t VALUES ('A'); END $$"
    answer = attempt(
        connect(sites["A"]),
        f"SET statement_timeout = '120s'; CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port); {block}",
    )
    status = open(f"/proc/{sites['A']['nodes'][0]['pid']}/status")
    peak = next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) >> 10
    verdict(peak > 2 * BUDGET_MIB, f"the block gave {answer}, and the node's peak was {peak} MiB, on a budget of {BUDGET_MIB}")
