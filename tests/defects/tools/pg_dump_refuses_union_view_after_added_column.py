"""`pg_dump` fails for the whole database once a table under the view `SELECT * FROM a UNION ALL SELECT * FROM b`, or `TABLE a`, gains a column.

Severity: other (a refusal, with a hint).
Promise: A213 and A217 (docs/moving.md) except only "a NATURAL JOIN or a `*` in a subquery". These views have neither.
Cause: pg_get_viewdef gives up at crates/sql/src/system/functions.rs:235, since it spells out only the `*` of a plain SELECT.
Control: the view `SELECT * FROM a`.
"""

import subprocess

from defaults import cluster, connect, not_staged, sql, verdict


def exit_code(query):
    sql(a, f"CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE VIEW v AS {query}")
    sql(a, "ALTER TABLE a ADD note text")
    sql(a, "INSERT INTO a VALUES (1, 'x'), (2, 'y'); INSERT INTO b VALUES (2)")
    dump = subprocess.run(["pg_dump", sites["A"]["dsn"]], capture_output=True, text=True)
    dumped = dump.stdout.partition("CREATE VIEW public.v AS")[2].partition(";")[0]
    code = dump.returncode or int(sorted(sql(a, dumped)) != sorted(sql(a, "SELECT * FROM v")))
    sql(a, "DROP TABLE a, b CASCADE")
    return code


with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    exit_code("SELECT * FROM a") == 0 or not_staged("the control failed")
    codes = [
        exit_code(it)
        for it in ("SELECT * FROM a UNION ALL SELECT * FROM b", "TABLE a", "SELECT * FROM (SELECT x.*, 2 * id FROM a x) s")
    ]
verdict(any(codes), f"pg_dump failed, or its view has other rows: {codes}")
