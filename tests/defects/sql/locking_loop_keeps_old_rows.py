#!/usr/bin/python3
"""A transaction may write 100,000 rows. A FOR loop with FOR UPDATE that deletes far fewer gets 54000, if they are wide."""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """CREATE TABLE t (k int PRIMARY KEY, pad text); CREATE FUNCTION purge(last int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0;
    BEGIN FOR r IN SELECT k FROM t WHERE k <= last FOR UPDATE LOOP DELETE FROM t WHERE k = r.k; n := n + 1; END LOOP; RETURN n; END $$"""

with cluster("[sites]\nA = 1\n", "--memory", "1024") as (_, sites):
    sql(client := connect(sites["A"]), f"SET statement_timeout = '120s'; {SCHEMA}")
    for part in range(28):
        sql(client, f"INSERT INTO t SELECT {part} * 100 + k, repeat('x', 100000) FROM generate_series(1, 100) AS k")
    # The statement around the loop must still see the rows as they were.
    seen = attempt(client, "SELECT purge(2), (SELECT sum(length(pad)) FROM t WHERE k <= 2)"), attempt(client, "SELECT purge(2800)")
verdict(seen != ([(2, 200000)], [(2798,)]), f"the loops gave {seen}")
