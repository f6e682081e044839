#!/usr/bin/python3
"""Three terminals that compute for ever keep a fourth terminal's long writes from running.

The leader has four places for long runs, of which roles outside tidemark_writer may have three (`has_place`, crates/core/src/leader/long.rs).
A run is never taken off its place. The same went for a node's threads for open blocks.
Correct: another terminal's update of 5,000 rows commits while the loops go on, also if there are more than three of them.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

SCHEMA = """
CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id)); INSERT INTO t SELECT 'A', g, 0 FROM generate_series(1, 5000) g;
CREATE FUNCTION count_up() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ UPDATE t SET n = n + 1 WHERE port = 'A' $$;
CREATE ROLE tills; GRANT EXECUTE ON FUNCTION count_up TO tills"""
HOSTILE = 5


def send(till, texts):
    """The first SQLSTATE, if any fails."""
    return next((outcome for outcome in (attempt(till, text) for text in texts) if isinstance(outcome, str)), "done")


outcomes = {}
for form, wrap in ("in one piece", lambda text: [text]), ("in an open block", lambda text: ["BEGIN", text, "COMMIT"]):
    with cluster("[sites]\nA = 1\n", "--memory", "256") as (_, sites):
        sql(connect(sites["A"]), SCHEMA + "".join(f"; CREATE USER till{n} PASSWORD 'till' IN ROLE tills" for n in range(HOSTILE + 1)))
        honest, *hostile = (connect(sites["A"], user=f"till{n}", password="till") for n in range(HOSTILE + 1))
        write = ["SET statement_timeout = '30s'", *wrap("SELECT count_up()")]
        if send(honest, write) != "done":
            not_staged("the update fails by itself")
        loop = ["SET statement_timeout = '600s'", *wrap("DO $$ BEGIN LOOP END LOOP; PERFORM count_up(); END $$")]
        loops = [threading.Thread(target=send, args=(till, loop), daemon=True) for till in hostile]
        for thread in loops:
            thread.start()
        # The first tries may still get in, if the machine was slow to start the loops.
        tries = outcomes[form] = []
        while len(tries) < 4 and set(tries) <= {"done"}:
            time.sleep(0.5)
            tries.append(send(honest, write))
        if not all(thread.is_alive() for thread in loops):
            not_staged("a loop has ended")
verdict(any(tries[-1] != "done" for tries in outcomes.values()), f"the other terminal's update: {outcomes}")
