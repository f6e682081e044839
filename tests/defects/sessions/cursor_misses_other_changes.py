#!/usr/bin/python3
"""A cursor gives rows from before a change that PostgreSQL would show in them, or refuses a loop that no change can affect (P92, P95, P96).

Each expected answer is PostgreSQL 15's.
"""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE stock (n int PRIMARY KEY, wait interval); INSERT INTO stock VALUES (1, '1 day'); CREATE SEQUENCE s;
    CREATE SCHEMA other; CREATE TABLE other.stock (n int PRIMARY KEY); INSERT INTO other.stock VALUES (7);
    CREATE FUNCTION left_over() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT n FROM stock); END $$;
    CREATE FUNCTION steady() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT n FROM stock); END $$;
    CREATE VIEW shelf AS SELECT left_over()"""
SELL, PATH, DRAW, STYLE = "UPDATE public.stock SET n = 0", "SET LOCAL search_path = other", "SELECT nextval('s')", "SET LOCAL IntervalStyle = iso_8601"
REPLACE = "CREATE OR REPLACE FUNCTION steady() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$"
# What is selected, what comes before the fetch, and the values that it gives.
MAY_BE_REFUSED = [("* FROM shelf", [SELL, "ALTER VIEW shelf RENAME TO rack"], [0]), ("left_over()", [SELL, PATH], [7]), ("steady()", [PATH], [7]),
                  ("current_schema()", [PATH], ["other"]), ("'stock'::regclass::text", [PATH], ["public.stock"]), ("steady()", [REPLACE], [2]),
                  ("wait::text FROM stock", [STYLE], ["P1D"]), ("currval('s')", [DRAW], [2]), ("last_value FROM s", [DRAW], [2])]
MUST_WORK = [("left_over()", ["FETCH 100 c", SELL], []), ("current_setting('app.name')", ["SET LOCAL app.name = 'till'"], ["till"]),
             ("n FROM stock", [SELL, PATH, STYLE, REPLACE], [1]), ("steady()", [SELL, DRAW, STYLE], [1])]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    client, wrong = connect(sites["A"]), []
    sql(client, f"SET statement_timeout = '60s'; SET app.name = 'till'; {SCHEMA}")
    for case in MAY_BE_REFUSED + MUST_WORK:
        output, between, due = case
        for text in "SELECT setval('s', 1)", "BEGIN", f"DECLARE c CURSOR FOR SELECT {output}", *between:
            sql(client, text)
        told = attempt(client, "FETCH 100 c")
        sql(client, "ROLLBACK")
        if told != [(value,) for value in due] and (told != "0A000" or case in MUST_WORK):
            wrong.append(f"{output} after {between} gave {told}")
    verdict(bool(wrong), "; ".join(wrong) or "as in PostgreSQL, or refused")
