#!/usr/bin/python3
"""A terminal that may call only one function makes its site keep any amount of data, as answers under request ids.

A used id keeps its transaction's answers for 24 hours (`RequestId::record`, crates/executor/src/request_id.rs), and nothing counts them by role.
Correct: of 100 MB of such answers, some are refused or not kept. They are spaces here, to spare the disk; random ones would not compress.
"""
from common import attempt, cluster, connect, sql, verdict

SCHEMA = """
CREATE TABLE t (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0);
CREATE FUNCTION book() RETURNS int LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' RETURNING n $$;
CREATE USER till PASSWORD 'till'; GRANT EXECUTE ON FUNCTION book TO till"""

with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    sql(connect(sites["A"]), SCHEMA)
    till = connect(sites["A"], user="till", password="till")

    def send(n):
        for _ in range(5):  # A busy machine may refuse a try.
            answer = attempt(till, f"SET tidemark.request_id = '{n}'; SELECT book(), repeat(' ', 2000000)")
            if isinstance(answer, list):
                return answer

    kept = sum((first := send(n)) is not None and send(n) == first for n in range(50))
    verdict(kept == 50, f"the site keeps {2 * kept} MB of one terminal's answers")
