#!/usr/bin/python3
"""Two roles whose endless loops hold memory, or seven that only compute, keep another terminal's large write waiting (P8, P64).

Correct: it commits while the loops go on. The script crashes unless the rest holds: a write that times out has no effect, small
statements go on, and the write commits once those roles are dropped.
"""
import threading, time
from common import attempt, cluster, connect, failed, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id)); INSERT INTO t SELECT 'A', g, 0 FROM generate_series(1, 20000) g;
CREATE FUNCTION count_up() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' $$;
CREATE ROLE tills; GRANT EXECUTE ON FUNCTION count_up TO tills"""

outcomes, wrong = {}, []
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
        wrong += [f"beside {roles} roles the update gave {it}" for it in tries if isinstance(it, str) and it != "57014"]
        commits = 1 + sum(isinstance(it, list) for it in tries)  # with the one before the loops
        sql(founder := connect(sites["A"]), "SET statement_timeout = '60s'")
        steps = [
            (founder, "INSERT INTO t VALUES ('A', 0, -10)", 1),
            (founder, "SELECT n FROM t WHERE port = 'A' AND id = 1", [(commits,)]),
            (founder, "; ".join(f"DROP ROLE till{n + 1}" for n in range(roles)), -1),
            (honest, "SET statement_timeout = '60s'; SELECT true FROM count_up()", [(True,)]),
            (founder, "SET tidemark.max_lag = 0; SELECT n, count(*) FROM t GROUP BY n ORDER BY n", [(-9, 1), (commits + 1, 20000)]),
        ]
        wrong += [f"beside {roles} roles {text} gave {got}" for who, text, expected in steps if (got := attempt(who, text)) != expected]
if wrong:
    failed("; ".join(wrong))
verdict(any(isinstance(tries[-1], str) for tries in outcomes.values()), f"the other terminal's update: {outcomes}")
