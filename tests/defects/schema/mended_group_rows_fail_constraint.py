#!/usr/bin/python3
"""A migration that fills a column and makes it NOT NULL is told that it "contains null values", if the rows are a group's.

`prove` (crates/sql/src/ddl/proof.rs) takes a group's verdict on its rows as they were before the transaction mended them. Promise P92.
The second half has the other member go on inserting NULLs, none of which may end up under the constraint.
"""
import itertools, threading
from common import attempt, cluster, connect, sql, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 40, C = 40 }\nB = { C = 40 }\n[groups]\nG = ["A", "B"]\n'
TABLE = "CREATE TABLE {t} (port text, id int, x int, PRIMARY KEY (port, id)); INSERT INTO {t} VALUES ('G', 1, NULL), ('G', 2, NULL)"
FILL = "UPDATE {t} SET x = 0 WHERE port = 'G' AND x IS NULL"
NOT_NULL = "; ALTER TABLE {t} ALTER x SET NOT NULL"
# The site, its migration, and what PostgreSQL says.
CASES = [
    ("A", FILL + NOT_NULL, -1),
    ("B", FILL + "; ALTER TABLE {t} ADD CHECK (x IS NOT NULL)", -1),
    ("B", FILL + " AND id = 1" + NOT_NULL, "23502"),
]

with cluster(TOML, "--memory", "256") as (folder, sites):
    at, seen = {name: connect(sites[name]) for name in "AB"}, []
    for n, (site, migration, expected) in enumerate(CASES):
        sql(at["A"], TABLE.format(t=f"t{n}"))
        outcome = attempt(at[site], migration.format(t=f"t{n}"))
        seen += [f"migration {n} gave {outcome}, not {expected}"] * (outcome != expected)

    for site, other in ["AB", "BA"]:
        table, stop, ids = f"raced_at_{site}", threading.Event(), itertools.count(3)
        sql(at["A"], TABLE.format(t=table))

        def insert_nulls():
            connection = connect(sites[other])
            while not stop.wait(0.02):
                attempt(connection, f"INSERT INTO {table} VALUES ('G', {next(ids)}, NULL)")

        inserters = [threading.Thread(target=insert_nulls) for _ in range(3)]
        for inserter in inserters:
            inserter.start()
        outcome = attempt(at[site], (FILL + NOT_NULL).format(t=table))
        stop.set()
        for inserter in inserters:
            inserter.join()
        nulls = sql(at[other], f"SET tidemark.max_lag = 0; SELECT count(*) - count(x) FROM {table} WHERE port = 'G'")[0][0]
        print(f"at {site}, beside inserts at {other}: {outcome}, and {nulls} NULLs")
        seen += [f"the migration at {site} gave {outcome} and left {nulls} NULLs"] * (outcome == "23502" or outcome == -1 and nulls > 0)
    verdict(bool(seen), "; ".join(seen) or "the constraints were judged by the mended rows")
