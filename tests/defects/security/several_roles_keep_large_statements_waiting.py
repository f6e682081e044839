#!/usr/bin/python3
"""Two roles whose endless loops hold memory, or seven that only compute, keep another terminal's large write from running.

No run is ever stopped for another's sake, and both the memory (crates/base/src/memory.rs) and the places (crates/core/src/leader/long.rs) are finite.
Correct: the other terminal's update commits while the loops go on.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id)); INSERT INTO t SELECT 'A', g, 0 FROM generate_series(1, 20000) g;
CREATE FUNCTION count_up() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' $$;
CREATE ROLE tills; GRANT EXECUTE ON FUNCTION count_up TO tills"""

outcomes = {}
for roles, holds in (2, "DECLARE a text := repeat('x', 30000000); b text := a || 'x';"), (7, ""):
    with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
        sql(connect(sites["A"]), SCHEMA + "".join(f"; CREATE USER till{n} PASSWORD 'till' IN ROLE tills" for n in range(roles + 1)))
        honest, *hostile = (connect(sites["A"], user=f"till{n}", password="till") for n in range(roles + 1))
        if isinstance(attempt(honest, "SET statement_timeout = '60s'; SELECT count_up()"), str):
            not_staged("the update fails by itself")
        for till in hostile:
            loop = f"SET statement_timeout = '600s'; DO $$ {holds} BEGIN LOOP END LOOP; PERFORM count_up(); END $$"
            threading.Thread(target=attempt, args=(till, loop), daemon=True).start()
        # The first tries may still get in, if the machine was slow to start the loops.
        tries = outcomes[f"{roles} roles"] = []
        while len(tries) < 20 and not any(isinstance(outcome, str) for outcome in tries):
            time.sleep(1)
            tries.append(attempt(honest, "SET statement_timeout = '3s'; SELECT count_up()"))
verdict(any(isinstance(tries[-1], str) for tries in outcomes.values()), f"the other terminal's update: {outcomes}")
