#!/usr/bin/python3
"""P92, P96: a FOR UPDATE cursor shows a row that its own transaction has changed before fetching it. PostgreSQL 15 skips that row.

0A000 would do for that, but not for the ordinary loop, which changes only rows that it has fetched (P95).
"""
from common import attempt, cluster, connect, sql, verdict
from pipelines import message, request, statement


def rest_after_update(key):
    for text in "BEGIN", "DECLARE c CURSOR FOR SELECT n FROM p ORDER BY k FOR UPDATE", "FETCH 1 c", f"UPDATE p SET n = 0 WHERE k = {key}":
        sql(client, text)
    rest = attempt(client, "FETCH ALL c")
    sql(client, "ROLLBACK")
    return rest


def portal_skips_or_refuses():
    start = message(b"P", b"\0SELECT n FROM p ORDER BY k FOR UPDATE" + bytes(3)) + message(b"B", b"p" + bytes(8))
    fetch = lambda limit: message(b"E", b"p\0" + limit.to_bytes(4, "big"))
    steps = statement("BEGIN") + start + fetch(1) + statement("UPDATE p SET n = 0 WHERE k = 2") + fetch(0) + statement("COMMIT") + message(b"S")
    seen = request(sites["A"], "portal", (steps, b"Z"))
    return seen == "0A000" or seen[1:4] == [b"1", b"UPDATE 1\0", b"SELECT 0\0"]


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE p (k int PRIMARY KEY, n int); INSERT INTO p VALUES (1, 1), (2, 2)")
    behind, ahead = rest_after_update(1), rest_after_update(2)
    is_portal_right = portal_skips_or_refuses()
    seen = f"after a change behind the cursor {behind}, and ahead of it {ahead}; a portal is {'right' if is_portal_right else 'wrong'}"
    verdict(behind != [(2,)] or ahead not in ([], "0A000") or not is_portal_right, seen)
