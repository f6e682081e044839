"""bad_lines.py [SEED] [--tls] [--control]: no copy has a gap or stalls for good on thin, slow and cut lines (P27, P177).

A numbers large rows, and keeps only 1 MiB of its stream, so that pacing, rewinds, relays and reseeds meet. Two faults overlap at a time.
Every look at B and C must show the rows from 1 on with none missing, and in the end all that were acknowledged.
With --control A skips a number, and the check must fail.
"""

import collections
import contextlib
import random
import sys
import threading
import time

import psycopg2
from _limits import becomes, must, patiently
from defaults import attempt, cluster, connect, leader, restart_with, verdict
from ledger import endpoints

dice = random.Random(int(next((it for it in sys.argv[1:] if it.isdigit()), 1)))
FILE = """[sites]\nA = 3\nB = 3\nC = 1\n[links]\nA = { B = 30, C = 80 }\nB = { C = 40 }
[copies.cargo]\nA = ["B", "C"]\nB = ["C"]\n[settings]\nplan = "paper"\n"""
ADD = "INSERT INTO cargo SELECT 'A', {n}, string_agg(md5(({n} * 1000 + i)::text), '') FROM generate_series(1, {size}) i ON CONFLICT DO NOTHING"
LOOK = "SELECT count(*), coalesce(max(n), 0) FROM cargo WHERE port = 'A'"
# Each fault, with what ends it.
FAULTS = [
    *[(f"thin {site} {kbit}", f"thin {site} 0") for site in "ABC" for kbit in (200, 2000)],
    *[(f"handshake {site} 3000", f"handshake {site} 0") for site in "AC"],
    *[(it, "heal") for it in ("cut A B", "cut B C", "partition C A,B", "partition B A,C", "partition --one-way C A,B")],
    ("jitter 300", "jitter 0"),
    ("slow B 900", "slow B 0"),
]
is_over, acknowledged, gaps, looks = threading.Event(), [0], [], collections.Counter()


def repeat(site, step):
    while not is_over.is_set():
        with contextlib.suppress(psycopg2.Error), contextlib.closing(connect(site, connect_timeout=2)) as connection:
            while not is_over.is_set() and not connection.closed:
                step(connection)
        time.sleep(0.1)


def add(connection):
    n = acknowledged[0] + 1 + ("--control" in sys.argv and acknowledged[0] == 20)
    if isinstance(attempt(connection, ADD.format(n=n, size=999 if n % 5 == 0 else 100)), int):
        acknowledged[0] = n
    time.sleep(0.01)


def look_at(name):
    def look(connection):
        if isinstance(seen := attempt(connection, LOOK), list):
            looks[name] += 1
            gaps.extend((name, count, last) for count, last in seen if count != last)
        time.sleep(0.2)

    return look


def restart(folder, sites, node):
    restart_with(folder, sites[node["name"][0]], node, "--stream-kept-mib", "1")


with cluster(FILE, "--memory", "256", *["--tls"] * ("--tls" in sys.argv)) as (folder, sites):
    patiently(sites["A"], "CREATE TABLE cargo (port text, n int, pad text, PRIMARY KEY (port, n))")
    for node in sites["A"]["nodes"]:
        restart(folder, sites, node), time.sleep(1)
    work = [(sites["A"], add)] + [(sites[it], look_at(it)) for it in "BC"]
    threads = [threading.Thread(target=repeat, args=it, daemon=True) for it in work]
    [it.start() for it in threads]
    for _ in range(8):
        pair = dice.sample(FAULTS, 2)
        for fault, _ in pair:
            must(folder, "fault", *fault.split()), time.sleep(dice.uniform(1, 3))
        if dice.random() < 0.5:
            name = leader(folder, "B", endpoints(folder)["B"]["nodes"], 60)["name"]
            must(folder, "fault", "kill", name), must(folder, "fault", "start", name)
        for _, end in pair:
            time.sleep(dice.uniform(1, 3)), must(folder, "fault", *end.split())
    is_over.set(), [it.join(30) for it in threads]
    began = time.monotonic()
    behind = [it for it in "BC" if not becomes(lambda it=it: patiently(sites[it], LOOK) == patiently(sites["A"], LOOK), 90)]
    ((count, last),) = patiently(sites["A"], LOOK)
    reseeds = sum(open(it["log"]).read().count("reseeding it") for it in sites["A"]["nodes"])
    seen = f"{len(gaps)} gaps {gaps[:3]} in {dict(looks)} looks, {count} rows, {reseeds} reseeds"
    ending = f"{behind} stay behind" if behind else f"all caught up in {time.monotonic() - began:.0f} s"
    verdict(gaps or behind or count != last or last < acknowledged[0], f"{seen}; {ending}")
