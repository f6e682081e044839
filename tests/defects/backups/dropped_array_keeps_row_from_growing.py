#!/usr/bin/python3
"""The limit on a row's values counts those of its dropped columns, which no client can see or shorten.

Correct: once a column is dropped there is room for another like it, and the limit holds for the columns that are left.
"""
from common import attempt, cluster, connect, sql, verdict

ARRAY = "array_fill(true, ARRAY[1300000])"

with cluster("[sites]\nA = 1\n", "--memory", "2048") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '120s'; CREATE TABLE flags (port text PRIMARY KEY, a bool[], b bool[], c bool[], d bool[]) WITH (tidemark.owner_column = port)")
    sql(a, f"INSERT INTO flags VALUES ('A', {ARRAY}, {ARRAY})")
    sql(a, "ALTER TABLE flags DROP a")
    told = [attempt(a, f"UPDATE flags SET {column} = {ARRAY}") for column in "cd"]
    verdict(told != [1, "54000"], f"a second and a third array get {told}")
