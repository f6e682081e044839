"""A writer's temporary tables work while another port is cut off, outlast a leader, and leave a backup as it was.

Promise: docs/reports.md, "Temporary tables". They used to be refused.
"""

import io
import os
import signal

import psycopg
from _limits import must
from defaults import attempt, cluster, connect, connect_node, leader, sql, verdict

SITES = "[sites]\nA = 3\nB = 1\n[links]\nA = { B = 10 }\n"
LOGIN = {"password": "a long secret"}
wrong = []


def expect(what, got, wanted):
    if got != wanted:
        wrong.append(f"{what}: {got}")


with cluster(SITES) as (folder, sites):
    sql(
        connect(sites["A"]),
        """CREATE TABLE fees (n int PRIMARY KEY); CREATE USER loader PASSWORD 'a long secret' IN ROLE tidemark_writer;
        CREATE USER clerk PASSWORD 'a long secret'; GRANT ALL ON fees TO clerk""",
    )
    expect("a limited role", attempt(connect(sites["A"], user="clerk", **LOGIN), "CREATE TEMP TABLE t (n int)"), "42501")
    must(folder, "fault", "partition", "B", "rest")

    # The extended protocol, in one block, with the first temporary table of its session.
    with psycopg.connect(sites["A"]["dsn"], user="loader", **LOGIN) as loader:
        loader.execute("CREATE TEMP TABLE incoming AS SELECT %s::int AS n", (0,))
        with loader.pipeline():
            loader.execute("CREATE TEMP TABLE brief (n int) ON COMMIT DROP")
            loader.execute("INSERT INTO brief VALUES (%s)", (1,))
        expect("a writer", loader.execute("INSERT INTO fees SELECT n + %s FROM brief UNION TABLE incoming", (1,)).rowcount, 2)
    with psycopg.connect(sites["A"]["dsn"], autocommit=True) as piped, piped.pipeline():
        piped.execute("CREATE TEMP TABLE brief (n int)")
        expect("a pipeline", piped.execute("INSERT INTO brief VALUES (%s) RETURNING n", (1,)).fetchall(), [(1,)])
    expect("a writer's DDL", attempt(connect(sites["A"], user="loader", **LOGIN), "DROP TABLE fees"), "42501")
    must(folder, "fault", "heal")

    first = leader(folder, "A", sites["A"]["nodes"])
    session = connect_node(sites["A"], next(node for node in sites["A"]["nodes"] if node != first))
    sql(session, "CREATE TEMP TABLE incoming (n int)")
    session.cursor().copy_expert("COPY incoming FROM STDIN", io.StringIO("".join(f"{n}\n" for n in range(10, 20010))))
    must(folder, "backup", f"{folder}/saved")
    os.kill(first["pid"], signal.SIGKILL)
    sql(session, "INSERT INTO fees TABLE incoming")
    expect("after a failover", attempt(session, "SELECT count(*) FROM fees"), [(20002,)])
    with cluster(SITES) as (new_folder, new_sites):
        must(new_folder, "restore", f"{folder}/saved")
        expect(
            "restored",
            attempt(connect(new_sites["A"]), "SELECT tablename FROM pg_tables WHERE schemaname !~ 'catalog|information'"),
            [("fees",)],
        )
verdict(bool(wrong), f"these differ: {wrong}")
