#!/usr/bin/python3
"""A request that is in a backup takes effect a second time if it is repeated, under its id, at the restored cluster.

A backup does not have the used ids. It is the only way to upgrade, or to change how many nodes a site has.
Promise: a transaction with a request id takes effect at most once, for 24 hours (P73). Refusing the repeat would be right too.
"""
from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\n"
PAY = "SET tidemark.request_id = 'desk-17'; UPDATE accounts SET paid = paid + 1"

with cluster(TOML, "--memory", "128") as (folder, sites), cluster(TOML, "--memory", "128") as (new_folder, new_sites):
    old, new = connect(sites["A"]), connect(new_sites["A"])
    sql(old, "CREATE TABLE accounts (port text PRIMARY KEY, paid integer) WITH (tidemark.owner_column = port); INSERT INTO accounts VALUES ('A', 0)")
    sql(old, PAY), sql(old, PAY)
    tidemark(folder, "backup", f"{folder}-backup", check=True)
    tidemark(new_folder, "restore", f"{folder}-backup", check=True)
    if (restored := sql(new, "SELECT paid FROM accounts")) != [(1,)]:
        not_staged(f"before the repeat the restored cluster has {restored}")
    told = attempt(new, PAY)
    [(paid,)] = sql(new, "SELECT paid FROM accounts")
    verdict(paid != 1, f"the repeat got {told}, and the account has been paid {paid} times")
