#!/usr/bin/python3
"""P93, P96: FOR UPDATE is accepted in a cursor that scrolls or is held, and TRUNCATE under an open cursor. PostgreSQL 15 refuses both."""
from common import attempt, cluster, connect, sql, verdict
from pipelines import message, request, statement

SCHEMA = """CREATE TABLE p (k int PRIMARY KEY); INSERT INTO p VALUES (1), (2); CREATE TABLE c (k int REFERENCES p); CREATE TABLE other (k int);
    CREATE VIEW v AS SELECT * FROM c"""
LOCKING = "SELECT k FROM p ORDER BY k FOR UPDATE"
# The statements of a block, and the answer to the last. Django's `iterator()` declares its cursors NO SCROLL, and WITH HOLD outside a block.
CASES = [([f"DECLARE c SCROLL CURSOR FOR {LOCKING}"], "0A000"), ([f"DECLARE c CURSOR WITH HOLD FOR {LOCKING}"], "0A000"),
         ([f"DECLARE c CURSOR FOR {LOCKING}", "FETCH 2 c", "FETCH PRIOR c"], "55000"),
         ([f"DECLARE c NO SCROLL CURSOR WITHOUT HOLD FOR {LOCKING}", "FETCH 1 c"], [(1,)]),
         ([f"DECLARE c CURSOR FOR {LOCKING}; FETCH 1 c; FETCH ALL c"], [(2,)]),
         ([f"DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT * FROM ({LOCKING}) AS it", "FETCH LAST c"], [(2,)]),
         (["DECLARE c CURSOR FOR TABLE c", "TRUNCATE c"], "55006"), (["DECLARE c CURSOR FOR TABLE v; TRUNCATE p CASCADE"], "55006"),
         (["DECLARE c CURSOR WITH HOLD FOR TABLE c", "TRUNCATE c"], "55006"),
         (["DECLARE c CURSOR FOR TABLE c", "TRUNCATE other"], -1), (["DECLARE c CURSOR FOR TABLE c", "CLOSE c; TRUNCATE c"], -1),
         (["SAVEPOINT s; DECLARE c CURSOR FOR TABLE c", "ROLLBACK TO s", "TRUNCATE c"], -1),
         (["DECLARE c CURSOR FOR SELECT tablename FROM pg_tables", "TRUNCATE c"], -1),
         (["COMMIT", "DECLARE c NO SCROLL CURSOR WITH HOLD FOR TABLE p", "BEGIN", "TRUNCATE p CASCADE", "FETCH ALL c"], [(1,), (2,)])]


def truncate_beside_portal(name):
    fetch = message(b"P", b"\0TABLE p" + bytes(3)) + message(b"B", name + bytes(8)) + message(b"E", name + bytes(4) + b"\1")
    steps = statement("BEGIN") + fetch + statement("TRUNCATE p CASCADE") + statement("ROLLBACK") + message(b"S")
    return request(sites["A"], "portal", (steps, b"Z"))


wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), f"SET statement_timeout = '60s'; {SCHEMA}")
    for texts, expected in CASES:
        for text in "BEGIN", *texts[:-1]:
            sql(client, text)
        if (got := attempt(client, texts[-1])) != expected:
            wrong.append(f"{texts} gave {got}")
        sql(client, "ROLLBACK; CLOSE ALL")
    # The next Bind ends the unnamed portal.
    named, unnamed = truncate_beside_portal(b"p"), truncate_beside_portal(b"")
    if named != "55006" or isinstance(unnamed, str):
        wrong.append(f"beside a portal TRUNCATE gave {named}, and after an unnamed one {unnamed}")
verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL")
