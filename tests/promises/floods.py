"""floods.py [NAME=VALUE]...: hundreds of clients keep two ports' doors shut, beside faults and DDL.

Each try is a call, a block, a wide write or a forwarded one, has keys of its own, and is sent once. A refusal must leave no row and
no lock, and an answer all of its rows: P4, P5 and P194. With control=1 a refused client writes its row after all, and the check must fail.
"""

import collections
import contextlib
import itertools
import random
import sys
import time
from functools import partial

import psycopg2
from _limits import must, patiently
from defaults import cluster, not_staged, sql, verdict
from mishaps import KINDS, any_node, at_once, strike

DEFAULTS = {"seconds": 50, "outages": "refuse", "clients": 250, "work": 20_000, "calm": 4, "control": 0, "faults": KINDS}
GIVEN = DEFAULTS | {name: int(value) if value.isdigit() else value for name, value in (it.split("=") for it in sys.argv[1:])}
SITES, WIDTH, OWN = "AB", 80, "SET LOCAL tidemark.scope = 'own'"
CLUSTER = f"""
sites = {{ A = 3, B = 3 }}
links = {{ A = {{ B = 40 }} }}
copies.marks = {{ A = ["B"] }}
accepts_writes = {{ A = ["B"], B = ["A"] }}
settings.outages = "{GIVEN["outages"]}"
"""
SCHEMA = "CREATE TABLE marks (port text, k int, part int, v bigint, PRIMARY KEY (port, k, part))"
REFUSALS = ("53T01", "40001", "55T01", "55T02", "57014", "57P01", "57P03")
tries, wrong, counts, numbers = {}, [], collections.Counter(), itertools.count(1)


def request(form, site, k):
    """Its statements, of which the last commits, and how many rows it writes."""
    owner = SITES[SITES.index(site) - (form == "forwarded")]
    mark = f"INSERT INTO marks (port, k, part, v) SELECT '{owner}', {k}, "
    first, second = f"{mark} 0, sum(n) FROM generate_series(1, {GIVEN['work']}) n", f"{mark} 1, 0"
    return {
        "wide": ([f"{mark} n, 0 FROM generate_series(1, {WIDTH}) n"], WIDTH),
        "named": ([f"SET tidemark.request_id = 'r{k}'; {first}; {second}"], 2),
        "block": (["BEGIN", first, second, "COMMIT"], 2),
        "whole block": ([f"BEGIN; {first}; {second}; COMMIT"], 2),
        "locking": ([f"{OWN}; SELECT pg_advisory_xact_lock({k}); {first}"], 1),
    }.get(form, ([first], 1))


def client(site):
    connection = None
    while time.time() < end:
        connection = connection if connection and not connection.closed else any_node(sites[site])
        k, form = next(numbers), random.choice(["call", "wide", "named", "block", "whole block", "locking", "forwarded"])
        (texts, rows), outcome = request(form, site, k), "done"
        try:
            text = None
            sql(connection, f"SET statement_timeout = {random.choice([0, 0, 100, 400])}")
            for text in texts:
                sql(connection, text)
        except psycopg2.Error as error:
            outcome = error.pgcode or ("lost" if text == texts[-1] else "lost early")
            with contextlib.suppress(psycopg2.Error):
                # A client that has missed the refusal must not commit the rest of its block.
                for rest in texts[2:] * (form == "block" and text == texts[1]):
                    with contextlib.suppress(psycopg2.Error):
                        sql(connection, rest)
                sql(connection, "ROLLBACK")
            if GIVEN["control"] and outcome == "53T01" and counts[outcome] < 5:
                patiently(sites[site], f"INSERT INTO marks (port, k, part) VALUES ('{site}', {k}, 0)")
            time.sleep(0.1 * random.random())
        tries[k] = (form, rows, outcome)
        counts[outcome] += 1
    open_connections.append(connection)


def operator():
    for step in itertools.takewhile(lambda _: time.time() < end - 8, itertools.count(1)):
        time.sleep(7)
        counts["DDL"] += patiently(sites["A"], f"ALTER TABLE marks ADD c{step} int") == -1


def nemesis():
    time.sleep(5)
    counts["faults"] = strike(folder, sites, GIVEN["faults"], GIVEN["calm"], end)


def judge():
    query = "SET tidemark.max_lag = 0; SELECT k, count(*) FROM marks WHERE port = '{}' GROUP BY k"
    made = {k: rows for it in SITES for k, rows in patiently(sites[it], query.format(it), 60)}
    for k, (form, rows, outcome) in tries.items():
        allowed = {"done": [rows], "lost": [0, rows], "40003": [0, rows]} | dict.fromkeys([*REFUSALS, "lost early"], [0])
        wrong.extend([(outcome, form, k, made.get(k, 0))] * (made.get(k, 0) not in allowed.get(outcome, [])))
    # Its connections are still open, so a lock that a refusal had left would still be held.
    keys = [k for k, (form, _, outcome) in tries.items() if form == "locking" and outcome == "53T01"]
    for k in random.sample(keys, min(len(keys), 100)):
        is_free = all(patiently(sites[it], f"{OWN}; SELECT pg_try_advisory_xact_lock({k})") == [(True,)] for it in SITES)
        wrong.extend([("a lock was kept", k)] * (not is_free))


with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    assert patiently(sites["A"], SCHEMA, 60) == -1
    end, open_connections = time.time() + GIVEN["seconds"], []
    at_once(wrong, nemesis, operator, *[partial(client, site) for site in SITES * GIVEN["clients"]])
    time.sleep(3), judge(), must(folder, "check")
wrong or min(counts["53T01"], counts["done"]) >= 100 or not_staged(f"too few were refused, or let in: {dict(counts)}")
kinds = collections.Counter(it[0] for it in wrong)
verdict(bool(wrong), f"{len(tries)} tries, {dict(sorted(counts.items()))}; {dict(kinds)} {str(wrong[:6])[:1000]}")
