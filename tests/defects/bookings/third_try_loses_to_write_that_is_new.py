"""A block's third try must win although no earlier one has shown the leader all that its COMMIT does.

In one case it is the third try that sells out. In the other, the first two miss their windows, and are found to have lost at a
`FOR UPDATE`, before they come to an insert in the early lane.

Correct: every third try commits.
"""

import threading
import time

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
sites = { A = 1, B = 1 }
links = { A = { B = 100 } }
copies.sailings = { A = ["B"], B = ["A"] }
copies.plans = { A = ["B"], B = ["A"] }
settings = { lanes = "on", late_tables = ["sailings"], await_holders = ["plans"] }
"""
SCHEMA = """
CREATE TABLE sailings (port text, voyage int, free int, visits int, PRIMARY KEY (port, voyage));
CREATE TABLE plans (port text PRIMARY KEY, berth int);
CREATE TABLE log (port text, id int, PRIMARY KEY (port, id));
CREATE FUNCTION replan(here text) RETURNS void LANGUAGE sql AS $$ UPDATE plans SET berth = 1 WHERE port = here; INSERT INTO log VALUES (here, 0) $$;
CREATE FUNCTION book(here text, there text) RETURNS void LANGUAGE sql AS $$
  UPDATE sailings SET free = free - 1 WHERE port = here AND voyage = 7
    AND EXISTS (SELECT 1 FROM sailings WHERE port = there AND voyage = 7 AND free > 0) $$
"""
OWN, PARTNERS = "WHERE port = 'A' AND voyage = 7", "WHERE port = 'B' AND voyage = 7"
SLOW = 0.35


def visit(port):
    c = connect(sites[port])
    while not stop.wait(0.1):
        attempt(c, f"UPDATE sailings SET visits = visits + 1 WHERE port = '{port}' AND voyage = 7")


def sell_out(id, is_third):
    sql(c, f"SELECT free, visits FROM sailings {OWN}")
    time.sleep(0.02 if is_third else SLOW)
    sql(c, f"UPDATE sailings SET free = {0 if is_third else 5} {OWN}")


def lock_and_log(id, is_third):
    sql(c, f"SELECT visits FROM sailings {PARTNERS}")
    time.sleep(0 if is_third else SLOW)
    sql(c, f"SELECT visits FROM sailings {OWN} FOR UPDATE")
    sql(c, f"UPDATE sailings SET visits = visits + 1 {OWN}")
    sql(c, f"INSERT INTO log VALUES ('A', {id})")


def teach_windows():
    """The node gives windows to blocks that begin like these."""
    for _ in range(6):
        sql(c, "BEGIN")
        sql(c, f"SELECT visits FROM sailings {PARTNERS}")
        sql(c, f"UPDATE sailings SET visits = visits + 1 {OWN}")
        attempt(c, "COMMIT")


def winning_try(block, id):
    if block is lock_and_log:
        teach_windows()
    sql(connect(sites["A"]), f"UPDATE sailings SET free = 9 {OWN}")
    time.sleep(0.3)
    for number in (1, 2, 3):
        try:
            sql(c, "BEGIN")
            block(id, number == 3)
            sql(c, "COMMIT")
            return number
        except psycopg2.errors.SerializationFailure:
            sql(c, "ROLLBACK")


with cluster(TOML, "--memory", "256") as (folder, sites):
    c, stop = connect(sites["A"]), threading.Event()
    sql(c, SCHEMA)
    for port in "AB":
        sql(connect(sites[port]), f"INSERT INTO sailings VALUES ('{port}', 7, 9, 0)")
    time.sleep(3)
    for port in "AB":
        threading.Thread(target=visit, args=[port], daemon=True).start()
    seen = {block.__name__: [winning_try(block, id) for id in range(1, 4)] for block in (sell_out, lock_and_log)}
    stop.set()
    tries = [number for numbers in seen.values() for number in numbers]
    if 3 not in tries and None not in tries:
        not_staged(f"no block came to its third try: {seen}")
    verdict(None in tries, f"the tries that won (None: not even the third): {seen}")
