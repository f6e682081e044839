"""COPY's FORCE_NULL on a column that does not exist gets the code for one that is not copied.

Class: misleading
Right outcome: 42703, as in PostgreSQL.
"""

import io

import psycopg2
from defaults import cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    connection, code = connect(sites["A"]), None
    sql(connection, "CREATE TABLE t (id int PRIMARY KEY)")
    try:
        connection.cursor().copy_expert("COPY t FROM STDIN (FORMAT csv, FORCE_NULL (nothing))", io.BytesIO(b"1\n"))
    except psycopg2.Error as error:
        code = error.pgcode
verdict(code != "42703", f"the code is {code}")
