"""distant_locks.py [NAME=VALUE]...: four ports count under one of the cluster's locks, beside faults, and a cut that outlasts a lock.

The read and the write are two transactions, so only the lock keeps them apart. A keeps the locks and the row. B has a copy, C a report copy and
D none. No number may be written twice, and no holder at another port may commit there: P204. With control=1 nobody locks, and the check must fail.
"""

import collections
import contextlib
import random
import sys
import time
from functools import partial

import psycopg2
from _limits import must, patiently
from defaults import attempt, cluster, not_staged, sql, verdict
from mishaps import KINDS, any_node, at_once, strike

DEFAULTS = {"seconds": 70, "outages": "refuse", "calm": 2, "control": 0, "faults": KINDS}
GIVEN = DEFAULTS | {name: int(value) if value.isdigit() else value for name, value in (it.split("=") for it in sys.argv[1:])}
SITES = "ABCD"
CLUSTER = f"""
sites = {{ A = 3, B = 3, C = 3, D = 3 }}
links = {{ A = {{ B = 20, C = 30, D = 20 }}, B = {{ C = 20, D = 20 }}, C = {{ D = 20 }} }}
copies.counter = {{ A = ["B"] }}
report_copies.counter = {{ A = ["C"] }}
accepts_writes."*" = ["*"]
settings.outages = "{GIVEN["outages"]}"
"""
SCHEMA = """
CREATE TABLE counter (port text, k int, n int, PRIMARY KEY (port, k));
CREATE TABLE turns (port text, k bigserial, n int, PRIMARY KEY (port, k));
INSERT INTO counter VALUES ('A', 0, 0)"""
wrong, counts, told, sleeper = [], collections.Counter(), [], []


def take_turn(connection, site):
    sql(connection, "SET statement_timeout = '3s'")
    GIVEN["control"] or sql(connection, "SELECT pg_advisory_lock(7)")
    # With no copy, only a block is answered by the owner.
    site == "D" and sql(connection, "BEGIN")
    n = sql(connection, "SELECT n FROM counter WHERE port = 'A' AND k = 0")[0][0] + 1
    site == "D" and sql(connection, "COMMIT")
    if sleeper == [site]:
        sleeper.append("cut"), must(folder, "fault", "partition", site, "rest"), time.sleep(19), must(folder, "fault", "heal")
        time.sleep(2), sleeper.clear()
    if site != "A" and not GIVEN["control"] and random.random() < 0.2:
        outcome = attempt(connection, f"INSERT INTO turns (port, n) VALUES ('{random.choice(SITES[1:])}', {n})")
        wrong.extend([("an unguarded write", site)] * (outcome == 1))
    write = f"UPDATE counter SET n = {n} WHERE port = 'A' AND k = 0; INSERT INTO turns (port, n) VALUES ('A', {n})"
    for text in random.choice(
        [[write], ["BEGIN", *write.split(";"), "COMMIT"], [f"SET tidemark.request_id = '{random.random()}'; {write}"]]
    ):
        sql(connection, text)
    told.append(n), counts.update([site])
    sql(connection, "SELECT pg_advisory_unlock_all()"), time.sleep(0.15 * random.random())


def client(site):
    while time.time() < end:
        with contextlib.closing(any_node(sites[site])) as connection:
            try:
                while time.time() < end:
                    take_turn(connection, site)
            except psycopg2.Error as error:
                counts[error.pgcode or "lost"] += 1
        time.sleep(0.1)


def nemesis():
    sleeper.append(random.choice("BC"))
    while sleeper and time.time() < end:
        time.sleep(0.2)
    counts["faults"] = strike(folder, sites, GIVEN["faults"], GIVEN["calm"], end)


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    assert patiently(sites["A"], SCHEMA, 60) == 1
    time.sleep(2)
    end = time.time() + GIVEN["seconds"]
    at_once(wrong, nemesis, *[partial(client, site) for site in SITES * 2])
    turns = [n for (n,) in patiently(sites["A"], "SET tidemark.max_lag = 0; SELECT n FROM turns WHERE port = 'A' ORDER BY n", 60)]
wrong += [("written twice", n) for n, count in collections.Counter(turns).items() if count > 1]
wrong += [("lost", n) for n in set(told) - set(turns)]
wrong or all(counts[it] for it in [*SITES, "55P03"]) or not_staged(f"a port had no turn, or none lost its lock: {dict(counts)}")
verdict(bool(wrong), f"{len(turns)} turns, {dict(sorted(counts.items()))}; {len(wrong)} wrong: {wrong[:6]}")
