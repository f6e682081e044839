#!/usr/bin/python3
"""P92, P96: a FOR UPDATE cursor shows a row that its own transaction has changed before fetching it. PostgreSQL 15 skips that row.

0A000 would do for that, but not for the ordinary loop, which changes only rows that it has fetched (P95).
"""
from common import attempt, cluster, connect, sql, verdict
from pipelines import message, request, statement

SCHEMA = """CREATE TABLE p (k int PRIMARY KEY, n int); INSERT INTO p VALUES (1, 1), (2, 2); CREATE VIEW v AS SELECT * FROM p;
    CREATE TABLE c (k int REFERENCES p ON DELETE CASCADE, m int); INSERT INTO c VALUES (2, 20), (1, 10); CREATE TABLE log (k int);
    CREATE FUNCTION touch(int) RETURNS int LANGUAGE sql AS 'UPDATE p SET n = n WHERE k = $1 RETURNING k';
    CREATE FUNCTION idle() RETURNS int LANGUAGE sql AS 'SELECT 1'"""
PLAIN, JOIN = "SELECT n FROM p ORDER BY k FOR UPDATE", "SELECT n FROM p JOIN c USING (k) ORDER BY m FOR UPDATE"
NESTED, VIEW = f"SELECT * FROM ({PLAIN}) AS it", "SELECT n FROM v ORDER BY k FOR UPDATE"
FIRST, SECOND = "UPDATE p SET n = 0 WHERE k = 1", "UPDATE p SET n = n WHERE k = 2"
# A query, and a write after its first row. These leave the second row to be fetched...
HARMLESS = [(PLAIN, FIRST), (PLAIN, "DELETE FROM p WHERE k = 1"), (PLAIN, "INSERT INTO p VALUES (3, 3)"), (JOIN, FIRST),
            (JOIN, "DELETE FROM c WHERE k = 1"), (f"{JOIN} OF c", SECOND), (NESTED, "INSERT INTO log VALUES (1)"), (VIEW, "DELETE FROM c")]
# ...and these do not.
HARMFUL = [(PLAIN, SECOND), (PLAIN, "DELETE FROM p WHERE k = 2"), (PLAIN, "SELECT touch(2)"), (JOIN, "UPDATE c SET m = 0 WHERE k = 2"),
           (f"{JOIN} OF c", "DELETE FROM p WHERE k = 2"), (NESTED, SECOND), (VIEW, SECOND)]


def last_of(*texts):
    for text in "BEGIN", *texts[:-1]:
        sql(client, text)
    last = attempt(client, texts[-1])
    sql(client, "ROLLBACK")
    return last


def rest_of_portal(query, write, flush):
    start = message(b"P", b"\0" + query.encode() + bytes(3)) + message(b"B", b"p" + bytes(8))
    fetch = lambda limit: message(b"E", b"p\0" + limit.to_bytes(4, "big"))
    parts = [statement("BEGIN") + start + fetch(1), statement(write), fetch(0) + statement("ROLLBACK")]
    seen = request(sites["A"], "portal", *((b"".join(it) + message(b"S"), b"Z") for it in flush(parts)))
    return seen if isinstance(seen, str) else [(2,)] * (b"SELECT 1\0" == seen[-4])


def rest_of_loop(query, write):
    """Outside a block, PostgreSQL fetches the rows of a DO one by one. The error takes the write back."""
    loop = f"FOR r IN {query} LOOP ASSERT r.n = 1; {write.replace('SELECT', 'PERFORM')}; END LOOP"
    end = attempt(client, f"DO $$ DECLARE r record; BEGIN {loop}; RAISE 'no second row'; END $$")
    return {"P0004": [(2,)], "P0001": []}.get(end, end)


def commit_after_rival():
    """At the COMMIT the UPDATE finds the second row in place of the first, which the cursor would then have skipped.

    PostgreSQL does not run a block again, and so commits it.
    """
    for text in "BEGIN", "DECLARE c CURSOR FOR SELECT k FROM p ORDER BY k FOR UPDATE", "FETCH 1 c":
        sql(client, text)
    sql(client, "UPDATE p SET n = n WHERE k = (SELECT min(k) FROM c)")
    sql(client, "FETCH ALL c")
    sql(connect(sites["A"]), "DELETE FROM c WHERE k = 1")
    return attempt(client, "COMMIT")


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), f"SET statement_timeout = '60s'; {SCHEMA}")
    wrong = []
    for query, write in HARMLESS + HARMFUL:
        opening = f"DECLARE c CURSOR FOR {query}", "FETCH 1 c"
        ways = {"a cursor": last_of(*opening, write, "FETCH ALL c"), "one string": last_of(*opening, f"{write}; FETCH ALL c"),
                "a portal": rest_of_portal(query, write, lambda parts: [[it] for it in parts]),
                "a pipeline": rest_of_portal(query, write, lambda parts: [parts[:1], parts[1:]]), "a FOR loop": rest_of_loop(query, write)}
        allowed = [[(2,)]] if (query, write) in HARMLESS else [[], "0A000"]
        wrong += [f"{query} as {way} gave {rest} after {write}" for way, rest in ways.items() if rest not in allowed]
    if (rest := rest_of_portal(PLAIN, SECOND, lambda parts: [parts])) not in ([], "0A000"):
        wrong.append(f"a portal in one piece gave {rest}")
    if (rows := last_of("SELECT n, touch(2) FROM p ORDER BY k FOR UPDATE")) not in ([(1, 2)], "0A000"):
        wrong.append(f"a query whose function changes its next row gave {rows}")
    if (rows := last_of(f"DECLARE c CURSOR FOR {PLAIN} OFFSET 1", FIRST, "FETCH ALL c")) not in ([], "0A000"):
        wrong.append(f"a change under OFFSET gave {rows}")
    if (rows := last_of(f"DECLARE c CURSOR FOR {PLAIN}", "TRUNCATE p CASCADE; FETCH ALL c")) not in ("55006", "0A000"):
        wrong.append(f"a table that was truncated gave {rows}")
    replacement = "CREATE OR REPLACE FUNCTION idle() RETURNS int LANGUAGE sql AS 'SELECT touch(2)'"
    if (rows := last_of(replacement, f"DECLARE c CURSOR FOR {PLAIN}", "SELECT idle(); FETCH ALL c")) not in ([(1,)], "0A000"):
        wrong.append(f"a function that the block has made to write gave {rows}")
    if (end := commit_after_rival()) != "40001":
        wrong.append(f"a block whose write has moved ahead of its cursor ended in {end}")
    verdict(bool(wrong), "; ".join(wrong) or "no changed row was shown, and the ordinary loop goes on")
