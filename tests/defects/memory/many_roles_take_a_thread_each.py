#!/usr/bin/python3
"""Each role whose statement finds the usual threads taken gets one more, without bound, and with it memory that is not counted.

200 roles took a node with a budget of 256 MiB to 3,441 MiB. Correct: the node's threads do not grow with the number of roles.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

ROLES, MORE_THREADS_MAX = 60, 40
SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id));
CREATE FUNCTION book() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' $$;
CREATE ROLE tills; GRANT EXECUTE ON FUNCTION book TO tills"""

grown = {}
for kind, step in ("reads", "PERFORM 1"), ("writes", "PERFORM book()"):
    with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
        site = sites["A"]
        count = lambda: next(int(line.split()[1]) for line in open(f"/proc/{site['nodes'][0]['pid']}/status") if line.startswith("Threads"))
        sql(connect(site), SCHEMA + "".join(f"; CREATE USER till{n} PASSWORD 'till' IN ROLE tills" for n in range(ROLES)))
        tills, before, answers = [connect(site, user=f"till{n}", password="till") for n in range(ROLES)], count(), []
        loop = f"SET statement_timeout = '3s'; DO $$ BEGIN LOOP END LOOP; {step}; END $$"
        loops = [threading.Thread(target=lambda till=till: answers.append(attempt(till, loop)), daemon=True) for till in tills]
        for thread in loops:
            thread.start()
        grown[kind] = 0
        while any(thread.is_alive() for thread in loops):
            grown[kind] = max(grown[kind], count() - before)
            time.sleep(0.05)
        if "57014" not in answers:
            not_staged(f"no loop ran until its timeout: {set(answers)}")
verdict(max(grown.values()) > MORE_THREADS_MAX, f"{ROLES} roles made the node start this many threads: {grown}")
