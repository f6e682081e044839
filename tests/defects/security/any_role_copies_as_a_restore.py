#!/usr/bin/python3
"""A role that may only insert sets tidemark.restoring, and its COPY then stores a "char" beyond ASCII, which sorts wrongly.

Correct: only an administrator's COPY accepts what an earlier release could store. Any other gets 0A000, whatever it has set.
"""
import io
import psycopg2
from common import cluster, connect, sql, verdict


def copy(connection, id):
    sql(connection, "SET statement_timeout = '60s'; SET tidemark.restoring = on")
    try:
        connection.cursor().copy_expert("COPY t FROM STDIN", io.BytesIO(f"{id}\té\n".encode()))
        return "stored"
    except psycopg2.Error as error:
        return error.pgcode


with cluster("[sites]\nA = 1\n") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, """SET statement_timeout = '60s'; CREATE TABLE t (id int PRIMARY KEY, grade "char");
        CREATE USER till PASSWORD 'p'; GRANT INSERT ON t TO till; CREATE USER desk PASSWORD 'p' IN ROLE tidemark_writer""")
    connections = [admin, *(connect(sites["A"], user=user, password="p") for user in ("till", "desk"))]
    seen = [copy(connection, id) for id, connection in enumerate(connections)]
    verdict(seen != ["stored", "0A000", "0A000"], f"an administrator, a terminal and a writer: {seen}")
