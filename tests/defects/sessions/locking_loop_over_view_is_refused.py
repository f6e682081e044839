#!/usr/bin/python3
"""P94, P96: a loop over a view or a subquery with FOR UPDATE gets 0A000 once it has updated its current row. PostgreSQL 15 goes on."""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE jobs (k int PRIMARY KEY, rank int, done bool); INSERT INTO jobs SELECT k, k, false FROM generate_series(1, 20) AS k;
    CREATE VIEW due AS SELECT rank AS n FROM jobs WHERE NOT done; CREATE VIEW sorted AS SELECT n FROM due ORDER BY -n"""
# With how many rows PostgreSQL gives if the last is changed meanwhile. It locks those of a sorted subquery all at once.
SOURCES = [("due", 19), ("sorted", 20), ("(SELECT rank FROM jobs ORDER BY -k LIMIT 30) AS it (n)", 20), ("due JOIN jobs ON k = n", 19)]


def by_cursor(query, write):
    sql(client, f"DECLARE c CURSOR FOR {query}")
    count = 0
    while (rows := attempt(client, "FETCH 1 c")) and rows != "0A000":
        count += 1
        sql(client, write.format(rows[0][0]))
    return rows or count


def by_function(query, write):
    loop = f"FOR r IN {query} LOOP count := count + 1; {write.format('r.n')}; END LOOP"
    sql(client, f"CREATE FUNCTION work() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; count int := 0; BEGIN {loop}; RETURN count; END $$")
    rows = attempt(client, "SELECT work()")
    return rows if isinstance(rows, str) else rows[0][0]


wrong = []
with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), f"SET statement_timeout = '60s'; {SCHEMA}")
    for source, after_change in SOURCES:
        for which, allowed in ("k = {}", [20]), ("k = 20 AND {} = 1", [after_change, "0A000"]):
            for way in by_cursor, by_function:
                sql(client, "BEGIN")
                if (got := way(f"SELECT n FROM {source} ORDER BY n FOR UPDATE", f"UPDATE jobs SET done = true WHERE {which}")) not in allowed:
                    wrong.append(f"{source} {way.__name__} gave {got} with {which}")
                sql(client, "ROLLBACK")
    if (rows := attempt(client, "SELECT *, to_json(sorted)::text FROM sorted LIMIT 1 FOR UPDATE")) != [(20, '{"n":20}')]:
        wrong.append(f"the whole row was {rows}")
verdict(bool(wrong), "; ".join(wrong) or "the loops went on, and showed no changed row")
