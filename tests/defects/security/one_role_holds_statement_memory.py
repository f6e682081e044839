#!/usr/bin/python3
"""A terminal whose endless loop holds 60 MB keeps the large reads and writes of all other roles from running.

The oldest large statement may overdraw the pool for statements (`MemoryPool::with_overdraft`, crates/base/src/memory.rs), and the others waited until it ended.
Correct: the administrator's statements, of the promised 100,000 rows, finish while the loops go on.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id)); INSERT INTO t SELECT 'A', g, 0 FROM generate_series(1, 100000) g;
CREATE FUNCTION book() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' AND id = 1 $$;
CREATE USER till PASSWORD 'till'; GRANT EXECUTE ON FUNCTION book TO till"""
HOLD = "SET statement_timeout = '{}s'; DO $$ DECLARE a text := repeat('x', 30000000); b text := a || 'x'; BEGIN {} END $$"
WRITE, READ = "UPDATE t SET n = n + 1 WHERE port = 'A'", "SELECT count(*) FROM (SELECT repeat('x', 500) || id FROM t ORDER BY 1) sorted"

with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    admin, till = connect(sites["A"]), lambda: connect(sites["A"], user="till", password="till")
    sql(admin, "SET statement_timeout = '30s'")
    sql(admin, SCHEMA)
    if any(isinstance(attempt(admin, statement), str) for statement in (WRITE, READ)):
        not_staged("the statements fail by themselves")
    loops = []
    for step in "PERFORM book();", "PERFORM 1;":
        loops.append(threading.Thread(target=attempt, args=(till(), HOLD.format(600, f"LOOP END LOOP; {step}")), daemon=True))
        loops[-1].start()
        # Once the loop has the memory, its own role gets no more.
        if all(time.sleep(0.3) or attempt(till(), HOLD.format(1, step)) not in ("57014", "53200") for _ in range(30)):
            not_staged("the loop does not hold the pool")
    outcomes = [attempt(admin, statement) for statement in (WRITE, READ, WRITE, READ)]
    if not all(loop.is_alive() for loop in loops):
        not_staged("a loop has ended")
    verdict(outcomes != [100000, [(100000,)]] * 2, f"the administrator's update and sort, twice: {outcomes}")
