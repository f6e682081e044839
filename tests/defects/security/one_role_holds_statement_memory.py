#!/usr/bin/python3
"""A terminal whose endless loop holds 60 MB keeps the large writes of all other roles from running.

The oldest large statement may overdraw the pool for statements (`MemoryPool::with_overdraft`, crates/base/src/memory.rs), and the others wait until it ends.
Correct: the administrator's update of 20,000 rows commits within its 3 s.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id)); INSERT INTO t SELECT 'A', g, 0 FROM generate_series(1, 20000) g;
CREATE FUNCTION book() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' AND id = 1 $$;
CREATE USER till PASSWORD 'till'; GRANT EXECUTE ON FUNCTION book TO till"""
LOOP = "DO $$ DECLARE a text := repeat('x', 30000000); b text := a || 'x'; BEGIN LOOP END LOOP; PERFORM book(); END $$"

with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    admin = connect(sites["A"])
    sql(admin, SCHEMA)
    write = "SET statement_timeout = '3s'; UPDATE t SET n = n + 1 WHERE port = 'A'"
    if isinstance(attempt(admin, write), str):
        not_staged("the update fails by itself")
    threading.Thread(target=attempt, args=(connect(sites["A"], user="till", password="till"), LOOP), daemon=True).start()
    # The first tries may still get in, if the machine was slow to start the loop.
    outcomes = []
    while len(outcomes) < 10 and not any(isinstance(outcome, str) for outcome in outcomes):
        time.sleep(1)
        outcomes.append(attempt(admin, write))
    verdict(isinstance(outcomes[-1], str), f"the administrator's update: {outcomes}")
