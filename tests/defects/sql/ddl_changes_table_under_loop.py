"""DDL in a DO block changes the table that a FOR loop around it is reading.

Class: misleading
Right outcome: it is refused, as by PostgreSQL's 55006. Meanwhile the loop must get every row as it was.
"""

from defaults import attempt, cluster, connect, failed, sql, verdict

LOOP = """DO $$ DECLARE r record; total bigint := 0; BEGIN
    FOR r IN SELECT * FROM t LOOP
        IF total = 0 THEN TRUNCATE t; END IF;
        total := total + r.n;
    END LOOP;
    INSERT INTO t VALUES (0, total);
END $$"""

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    connection = connect(sites["A"])
    sql(connection, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 1 FROM generate_series(1, 5000) g")
    answer = attempt(connection, LOOP)
    sql(connection, "SELECT sum(n) FROM t") == [(5000,)] or failed("the loop has missed rows")
verdict(answer not in ("55006", "0A000"), f"the block gets {answer}")
