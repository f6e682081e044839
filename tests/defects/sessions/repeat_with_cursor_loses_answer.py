#!/usr/bin/python3
"""A transaction that is sent in one piece, with a cursor and without BEGIN, must get its first answer when it is repeated (P74).

A FETCH that ran the calls before it made the transaction an interactive one, whose repeat gets 55T05.
"""
import importlib.util
from common import ONE_SITE, cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("psycopg"):
    not_staged("it needs python3-psycopg")
import psycopg


def send(site, way, is_pipeline):
    texts = [
        f"SET tidemark.request_id = '{way} {is_pipeline}'",
        "DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT v FROM t",
        f"FETCH {way} FROM c",
        "UPDATE t SET v = v + 1 RETURNING v",
    ]
    try:
        with psycopg.connect(site["dsn"], autocommit=True, options="-c statement_timeout=60s") as connection:
            if not is_pipeline:
                cursor = connection.execute("; ".join(texts))
                return [cursor.fetchall() for _ in texts[1:] if cursor.nextset() and cursor.description]
            with connection.pipeline():
                cursors = [connection.execute(text) for text in texts]
            return [cursor.fetchall() for cursor in cursors[2:]]
    except psycopg.Error as error:
        return error.sqlstate


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (port text PRIMARY KEY, v int) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0)")
    wrong = []
    for before, case in enumerate((way, is_pipeline) for way in ("ALL", "ABSOLUTE 1") for is_pipeline in (False, True)):
        if (told := [send(sites["A"], *case) for _ in range(2)]) != [[[(before,)], [(before + 1,)]]] * 2:
            wrong.append(f"{case}: {told}")
    verdict(bool(wrong), "; ".join(wrong) or "every repeat got its first answer")
