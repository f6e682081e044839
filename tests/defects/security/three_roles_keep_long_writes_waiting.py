#!/usr/bin/python3
"""Three terminals that compute for ever keep a fourth terminal's long writes from running.

The leader has four places for long runs, of which roles outside tidemark_writer may have three (`has_place`, crates/core/src/leader/long.rs).
A run is never taken off its place. Correct: the fourth terminal's update of 5,000 rows commits within its 3 s.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id)); INSERT INTO t SELECT 'A', g, 0 FROM generate_series(1, 5000) g;
CREATE FUNCTION count_up() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' $$;
CREATE ROLE tills; GRANT EXECUTE ON FUNCTION count_up TO tills"""

with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
    sql(connect(sites["A"]), SCHEMA + "".join(f"; CREATE USER till{n} PASSWORD 'till' IN ROLE tills" for n in range(4)))
    honest, *hostile = (connect(sites["A"], user=f"till{n}", password="till") for n in range(4))
    write = "SET statement_timeout = '3s'; SELECT count_up()"
    if isinstance(attempt(honest, write), str):
        not_staged("the update fails by itself")
    for till in hostile:
        threading.Thread(target=attempt, args=(till, "DO $$ BEGIN LOOP END LOOP; PERFORM count_up(); END $$"), daemon=True).start()
    time.sleep(1)
    # The first tries may still get in, if the machine was slow to start the loops.
    outcomes = []
    while len(outcomes) < 5 and not any(isinstance(outcome, str) for outcome in outcomes):
        outcomes.append(attempt(honest, write))
        time.sleep(1)
    verdict(isinstance(outcomes[-1], str), f"the fourth terminal's update: {outcomes}")
