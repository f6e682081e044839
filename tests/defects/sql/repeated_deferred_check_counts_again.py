#!/usr/bin/python3
"""A load of 100,000 rows gets 54000 if the children come before their parent, and have many deferred keys.

A check that had been deferred already was counted again for each child, though it is kept only once.

Promise: a transaction may write at least 100,000 rows (P8).
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

# The names are as long as those that Django makes. A check has them all.
CHILDREN = "shipping_consignment_line_history"
KEY = "k{0} int DEFAULT 1, CONSTRAINT shipping_consignment_line_history_k{0}_id_4f0c11aa_fk_parents FOREIGN KEY (o, k{0}) REFERENCES parents DEFERRABLE INITIALLY DEFERRED"
SCHEMA = f"""SET statement_timeout = '300s'; CREATE TABLE parents (o text, k int, PRIMARY KEY (o, k));
    CREATE TABLE {CHILDREN} (o text, n int, PRIMARY KEY (o, n), {", ".join(map(KEY.format, range(18)))})"""
BATCH = f"INSERT INTO {CHILDREN} (o, n) SELECT 'A', {{}} + g FROM generate_series(1, 9999) g;"
LOAD = "".join(map(BATCH.format, range(0, 100_000, 10_000))) + "INSERT INTO parents VALUES ('A', 1)"
ORPHAN = f"INSERT INTO {CHILDREN} (o, n, k0) VALUES ('A', {{}}, 2)"

with cluster("[sites]\nA = 1\n", "--memory", "512") as (_, sites):
    if (made := attempt(client := connect(sites["A"]), SCHEMA)) != -1:
        not_staged(f"the schema got {made}")
    loaded = attempt(client, LOAD)
    # A rollback of the second child must leave the first one's check, and a rollback of the first must not hide the second's.
    kept = attempt(client, f"BEGIN; {ORPHAN.format(0)}; SAVEPOINT a; {ORPHAN.format(-1)}; ROLLBACK TO a; COMMIT")
    sql(client, "ROLLBACK")
    anew = attempt(client, f"BEGIN; SAVEPOINT a; {ORPHAN.format(0)}; ROLLBACK TO a; {ORPHAN.format(-1)}; COMMIT")
    verdict((loaded, kept, anew) != (1, "23503", "23503"), f"the load got {loaded}, and the orphans {kept} and {anew}")
