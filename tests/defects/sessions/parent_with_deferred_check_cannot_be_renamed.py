#!/usr/bin/python3
"""A migration changes a parent's key and then its children, under a deferred foreign key. Renaming the parent then gets 0A000 (P95).

Each expected answer is PostgreSQL 15's.
"""
from common import attempt, cluster, connect, sql, verdict

MEND, RENAME = "UPDATE c SET r = 2", "ALTER TABLE p RENAME TO q"
# What follows the change of the key, and the error that it must end in.
CASES = [([MEND, RENAME], None), ([RENAME, MEND], None), ([RENAME], "23503"), ([MEND, RENAME, "ALTER TABLE q ADD n int"], "55006"),
         ([MEND, RENAME, "CREATE TABLE p (k int)", "ALTER TABLE p ADD n int"], None),
         ([RENAME, "CREATE TABLE p (k int PRIMARY KEY)", "INSERT INTO p VALUES (1)"], "23503"),
         (["SAVEPOINT a", RENAME, "ROLLBACK TO a", "ALTER TABLE p ADD n int"], "55006")]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), """SET statement_timeout = '60s'; CREATE TABLE p (k int PRIMARY KEY); INSERT INTO p VALUES (1);
        CREATE TABLE c (r int REFERENCES p DEFERRABLE INITIALLY DEFERRED); INSERT INTO c VALUES (1)""")
    wrong = []
    for steps, due in CASES:
        answers = (attempt(client, text) for text in ["BEGIN", "UPDATE p SET k = 2", *steps, "SET CONSTRAINTS ALL IMMEDIATE"])
        if (told := next((it for it in answers if isinstance(it, str)), None)) != due:
            wrong.append(f"{steps} gave {told}")
        sql(client, "ROLLBACK")
    verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
