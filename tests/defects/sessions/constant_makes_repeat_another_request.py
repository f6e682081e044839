#!/usr/bin/python3
"""A block begins with `SELECT 1`. One attempt sends that with the SET of its id, and the other apart from it. The repeat gets 55T06.

Promises: a repeated block gets 55T05 (P74), and only other statements get 55T06 (P75).
"""
from common import ONE_SITE, attempt, cluster, connect, sql, verdict

BLOCK = ["BEGIN", "SELECT 1", "INSERT INTO log VALUES (1)", "COMMIT"]


def request(client, id, is_apart, block):
    texts = [f"SET tidemark.request_id = '{id}'; {block[0]}", *block[1:]]
    for text in texts if is_apart else ["; ".join(texts)]:
        if (answer := attempt(client, text)) in ("55T05", "55T06"):
            sql(client, "ROLLBACK")
            return answer
    return "done"


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    client, got = connect(sites["A"]), []
    sql(client, "SET statement_timeout = '60s'")
    sql(client, "CREATE TABLE log (n int)")
    for is_apart in False, True:
        got.append(request(client, is_apart, is_apart, BLOCK))
        got.append(request(client, is_apart, not is_apart, BLOCK))
        got.append(request(client, is_apart, not is_apart, [text.replace("(1)", "(2)") for text in BLOCK]))
        got.append(request(client, is_apart, not is_apart, [text.replace("SELECT 1", "SELECT 2") for text in BLOCK]))
    got.append(sql(client, "SELECT count(*) FROM log")[0][0])
    # A block that comes statement by statement is stopped at its first query, before it has differed.
    due = ["done", "55T05", "55T05", "55T06", "done", "55T05", "55T06", "55T06", 2]
    verdict(got != due, f"the attempts and the count gave {got}")
