"""index_forms.py [SEED] [--control]: partial, expression and covering indexes and a generated column, beside faults and operators' jobs.

Two ports write while the indexes are built and nodes are killed. Then a copy is added, the cluster is restored, and a port hands over.
After each step, every node's answers through the indexes must be those that its plain rows give, and those must be what was acknowledged.
With --control the model forgets a row, and the check must fail.
"""

import itertools
import random
import sys
import tempfile
import threading
import time
from pathlib import Path

import psycopg2
from _continuous import sites_of
from _limits import must, patiently
from defaults import cluster, connect, leader, sql, verdict
from psycopg2.extensions import make_dsn

SEED = int(next((it for it in sys.argv[1:] if it.isdigit()), 1))
FILE = "[sites]\nA = 3\nB = 3\nC = 1\n[links]\nA = { B = 30, C = 40 }\nB = { C = 20 }\n[copies.jobs]\n"
SCHEMA = """CREATE FUNCTION band(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n / 10';
    CREATE TABLE jobs (port text, id int, name text, n int, twice int GENERATED ALWAYS AS (n * 2) STORED, PRIMARY KEY (port, id));
    CREATE UNIQUE INDEX live ON jobs (port, lower(name)) WHERE n > 50"""
LATER = [
    "(port, band(n)) INCLUDE (name)",
    "(port, twice) WHERE name IS NOT NULL",
    "(port, name) INCLUDE (n) WHERE n <= 50 OR n IS NULL",
]
QUERIES = {
    "lower(name) = 'k3' AND n > 60": lambda name, n: (name or "").lower() == "k3" and (n or 0) > 60,
    "lower(name) = 'k3' AND n >= 50": lambda name, n: (name or "").lower() == "k3" and (n or 0) >= 50,
    "band(n) = 4": lambda name, n: n is not None and n // 10 == 4,
    "twice > 150 AND name > ''": lambda name, n: name is not None and (n or 0) > 75,
    "name = 'K1' AND n IS NULL": lambda name, n: name == "K1" and n is None,
    "name >= 'k' AND n < 20": lambda name, n: name is not None and name >= "k" and n is not None and n < 20,
}
model, wrong, stop, counts = {"A": {}, "B": {}}, [], threading.Event(), itertools.count()


def write(site, port):
    """The only writer of its port, so that it knows each outcome in advance."""
    dice, rows = random.Random(f"{SEED}{port}"), model[port]
    while not stop.is_set():
        key, n = dice.randrange(80), dice.choice([None, 50, 51, *dice.sample(range(100), 6)])
        name = dice.choice([None, *(f"{letter}{dice.randrange(12)}" for letter in "kKk")])
        is_deletion = dice.random() < 0.15
        rivals = [
            it
            for it, (other, m) in rows.items()
            if it != key and name and (other or "").lower() == name.lower() and (m or 0) > 50
        ]
        is_duplicate = not is_deletion and (n or 0) > 50 and bool(rivals)
        text, values = f"DELETE FROM jobs WHERE port = '{port}' AND id = {key}", None
        if not is_deletion:
            text = f"INSERT INTO jobs VALUES ('{port}', {key}, %s, %s) ON CONFLICT (port, id) DO UPDATE SET name = excluded.name, n = excluded.n"
            values = (name, n)
        code, request = "", f"SET tidemark.request_id = '{port}{next(counts)}'; {text}"
        while code not in (None, "23505"):
            try:
                connection = connect(site, connect_timeout=2)
                connection.cursor().execute(request, values)
                code = None
            except psycopg2.Error as error:
                code = error.pgcode or "lost"
                time.sleep(0.05 * (code != "23505"))
        if (code == "23505") != is_duplicate:
            wrong.append(f"{request} with {values} got {code}")
        if is_deletion:
            rows.pop(key, None)
        elif code is None:
            rows[key] = values


def compare(step, sites, holders):
    for holder, port in itertools.product(holders, model):
        for node in sites[holder]["nodes"]:
            at = {"dsn": make_dsn(sites[holder]["dsn"], host=node["host"], port=node["port"])}
            for condition, holds in ({"true": lambda name, n: True} | QUERIES).items():
                found = patiently(
                    at, f"SET tidemark.max_lag = 0; SELECT id, name, n, twice FROM jobs WHERE port = '{port}' AND {condition}", 60
                )
                expected = [(key, name, n, n and n * 2) for key, (name, n) in sorted(model[port].items()) if holds(name, n)]
                if sorted(found) != expected:
                    wrong.append(f"{step}: {node['name']} has {found} for {port} and {condition}, not {expected}")
    plans = [sql(connect(sites[holders[0]]), f"EXPLAIN SELECT name FROM jobs WHERE port = 'A' AND {it}") for it in QUERIES]
    print(
        f"{step}: {sum('jobs_' in str(it) or 'live' in str(it) for it in plans)} of {len(plans)} queries use the new indexes",
        flush=True,
    )


copies = 'A = ["B"]\nB = ["A"]\n'
more_copies = 'A = ["B", "C"]\nB = ["A", "C"]\n'
with tempfile.TemporaryDirectory() as tmp:
    with cluster(FILE + copies) as (folder, sites):
        patiently(sites["A"], SCHEMA, 60)
        time.sleep(1)
        writers = [threading.Thread(target=write, args=(sites[port], port), daemon=True) for port in model]
        for writer in writers:
            writer.start()
        for number, index in enumerate(LATER):
            patiently(sites["A"], f"CREATE INDEX IF NOT EXISTS jobs_{number} ON jobs {index}", 60)
            port = "AB"[number % 2]
            struck = leader(folder, port, sites[port]["nodes"])["name"]
            must(folder, "fault", "kill", struck), time.sleep(2), must(folder, "fault", "start", struck)
            must(folder, "fault", "partition", "B", "rest"), time.sleep(1.5), must(folder, "fault", "heal"), time.sleep(2)
        Path(tmp, "more.toml").write_text(FILE + more_copies)
        must(folder, "apply", f"{tmp}/more.toml")
        stop.set()
        for writer in writers:
            writer.join()
        if "--control" in sys.argv:
            model["A"].popitem()
        compare("after faults and a new copy", sites, "ABC")
        must(folder, "backup", f"{tmp}/saved")
        must(folder, "retire", "B", "--heir", "C", "--yes")
        compare("after a handover", sites_of(folder), "AC")
    with cluster(FILE + more_copies) as (folder, sites):
        must(folder, "restore", f"{tmp}/saved")
        compare("after a restore", sites, "ABC")
        stop.clear(), threading.Timer(2, stop.set).start(), write(sites["B"], "B")
        compare("after writes to the restored rows", sites, "ABC")
verdict(bool(wrong), f"{next(counts)} writes; {wrong[:3]}")
