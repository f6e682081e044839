#!/usr/bin/python3
"""A loop that lists the tables through a cursor, and works on each, gets 0A000 at its second fetch (P95, P96).

So does one with a STABLE function that reads, beside a VOLATILE one that only computes. No write changes the rows of either.
Nor can a write hide DDL from a cursor, since only a DO block can run any, which a cursor takes for DDL.
"""
from common import attempt, cluster, connect, sql, verdict

LISTS = ["tablename FROM pg_tables WHERE schemaname = 'public'", "table_name FROM information_schema.tables WHERE table_schema = 'public'"]
WORK = ["DELETE FROM a", "SELECT nextval('s')", "TRUNCATE a", "GRANT SELECT ON a TO PUBLIC", "ALTER TABLE a ADD note text"]
FUNCTIONS = """CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM a); END';
    CREATE FUNCTION twice(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
    CREATE FUNCTION afresh() RETURNS bigint LANGUAGE sql AS 'SELECT counted() FROM generate_series(1, 1)'"""
BLOCKS = {"DO $$ BEGIN DROP TABLE a; END $$": "DROP TABLE a", "DO $$ BEGIN EXECUTE 'DROP TABLE a'; END $$": "DROP TABLE a",
          "DO $$ BEGIN TRUNCATE a; END $$": "TRUNCATE a"}
CURSORS = ["to_regclass(name)::text FROM (VALUES ('a')) v (name)", "counted()", "n FROM a", LISTS[0] + " ORDER BY 1"]
HIDDEN = ["CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'DROP TABLE a'; SELECT f()",
          "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'BEGIN DROP TABLE a; END'; SELECT f()"]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    client, wrong = connect(sites["A"]), []
    sql(client, "SET statement_timeout = '60s'; CREATE TABLE a (n int); CREATE TABLE b (n int); CREATE SEQUENCE s")
    for tables in LISTS:
        for work in WORK:
            for text in "BEGIN", f"DECLARE c CURSOR FOR SELECT {tables} ORDER BY 1", "FETCH 1 c", work:
                sql(client, text)
            if (told := attempt(client, "FETCH 1 c")) != [("b",)]:
                wrong.append(f"{tables.split()[2]} after {work} gave {told}")
            sql(client, "ROLLBACK")
    sql(client, FUNCTIONS)
    for output, due in ("twice(counted())", [[(0,)]]), ("afresh()", [[(1,)], "0A000"]):
        for text in "BEGIN", f"DECLARE c CURSOR FOR SELECT {output}", "INSERT INTO a VALUES (1)":
            sql(client, text)
        wrong += [f"{output} gave {told}"] if (told := attempt(client, "FETCH 1 c")) not in due else []
        sql(client, "ROLLBACK")
    sql(client, "INSERT INTO a VALUES (1)")
    for output in CURSORS:
        for block, plain in BLOCKS.items():
            outcomes = []
            for work in block, plain:
                sql(client, f"BEGIN; DECLARE c CURSOR FOR SELECT {output}")
                outcomes.append((attempt(client, work), attempt(client, "FETCH 1 c")))
                sql(client, "ROLLBACK")
            wrong += [f"{output} after {block} gave {outcomes}"] if outcomes[0] != outcomes[1] else []
    wrong += [f"{text} gave {told}" for text in HIDDEN if (told := attempt(client, text)) != "0A000"]
    verdict(bool(wrong), "; ".join(wrong) or "every loop went on")
