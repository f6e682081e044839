"""fresh_plans.py SHAPE [SEED] [--control] [--from EARLIER]: no write at B goes by anything that A had answered a change of (P26, P173 to P176).

A's wall clock is a second ahead. A replans a berth, sells sailings out, counts one down, replaces a function and writes a group's row, beside
plain bookings. As each answer comes, B looks from a transaction that can write, in one of several forms. What B reads comes and goes,
so A's cover keeps changing. Meanwhile leaders are killed, paused and stopped, A restarts as a whole, links are cut or slow, and files are applied.
SHAPE is lazy, one_lane, two_lanes or carry. With --from the cluster begins in that release, and only some nodes leave it.
With --control the tables are under `allow_stale`, and the check must fail, except with one_lane, where fences keep B's copy fresh.
"""

import collections
import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import defaults
import psycopg2
from _fast_clock import SHIM
from _limits import becomes, must, patiently
from defaults import cluster, connect, is_alive, not_staged, sql, verdict
from ledger import endpoints

SHAPE, IS_CONTROL = sys.argv[1], "--control" in sys.argv
EARLIER = sys.argv[sys.argv.index("--from") + 1] if "--from" in sys.argv else None
THIS, NEWER = defaults.BIN, ["A-1", "B-2", "A-3", "B-3"]
dice = random.Random(int(next((it for it in sys.argv[2:] if it.isdigit()), 1)))
SETTINGS = {"lazy": "", "one_lane": 'lanes = "off"', "two_lanes": 'lanes = "on"', "carry": 'outages = "carry"'}[SHAPE]
SCHEMA = """CREATE TABLE berths (port text, k int, n int, PRIMARY KEY (port, k));
    CREATE TABLE shared (port text, k int, n int, PRIMARY KEY (port, k));
    CREATE TABLE sailings (port text, k int, free int, PRIMARY KEY (port, k));
    CREATE TABLE notes (port text, k int, n int, PRIMARY KEY (port, k));
    CREATE FUNCTION tariff() RETURNS int LANGUAGE sql AS 'SELECT 0';
    CREATE FUNCTION book(here text, other text, leg int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
      PERFORM 1 FROM berths WHERE port = 'A' AND k = 1 AND n >= 0;
      UPDATE sailings SET free = free - 1 WHERE port = here AND k = 0;
      RETURN EXISTS (SELECT 1 FROM sailings WHERE port = other AND k = leg AND free > 0); END $$"""
SAILING = "(SELECT count(*) FROM sailings WHERE port = 'A' AND k = {n} AND free > %s)"
# For each kind: A's change number n, and a condition that is true once that shows.
KINDS = {
    "berth": ("UPDATE berths SET n = {n} WHERE port = 'A' AND k = 0", "(SELECT n FROM berths WHERE port = 'A' AND k = 0) >= {n}"),
    "sell-out": ("UPDATE sailings SET free = 0 WHERE port = 'A' AND k = {n}", SAILING % 0 + " = 0"),
    "low": ("UPDATE sailings SET free = 50 WHERE port = 'A' AND k = {n}", SAILING % "{bound}" + " = 0"),
    "new row": ("INSERT INTO sailings VALUES ('A', {n}, 5)", SAILING % 0 + " = 1"),
    "exact": (
        "UPDATE sailings SET free = {n} WHERE port = 'A' AND k = 1",
        "(SELECT free FROM sailings WHERE port = 'A' AND k = 1) >= {n}",
    ),
    "function": ("CREATE OR REPLACE FUNCTION tariff() RETURNS int LANGUAGE sql AS 'SELECT {n}'", "tariff() >= {n}"),
    "group": ("UPDATE shared SET n = {n} WHERE port = 'G' AND k = 0", "(SELECT n FROM shared WHERE port = 'G' AND k = 0) >= {n}"),
}
if SHAPE == "lazy":
    del KINDS["group"]
NOTE = "UPDATE notes SET n = n + 1 WHERE port = 'B' AND k = {k}"
# The statements of each way to look, and which of them gives the answer.
FORMS = {
    "write": ([NOTE + " RETURNING {shows}"], 0),
    "block": (["BEGIN", "SELECT {shows}", NOTE, "COMMIT"], 1),
    "fruitless": ([NOTE + " AND {shows} RETURNING true"], 0),
    "fruitless block": (["BEGIN", NOTE + " AND {shows} RETURNING true", "COMMIT"], 1),
    "failing": ([NOTE + " RETURNING 1 / ({shows})::int = 1"], 0),
    "locking": (
        ["BEGIN", "SELECT {shows} FROM {locked} FOR UPDATE", "UPDATE notes SET n = 0 WHERE port = 'B' AND k = -1", "COMMIT"],
        1,
    ),
    "no lag": (["BEGIN READ ONLY", "SET LOCAL tidemark.max_lag = 0", "SELECT 1 + 1", "SELECT {shows}", "COMMIT"], 3),
}
if EARLIER:
    del FORMS["no lag"]
HINTS = itertools.cycle(['late_tables = ["berths", "sailings"]', 'await_holders = ["sailings"]', ""])
is_over, looks, misses, faults = threading.Event(), collections.Counter(), [], ["none"]


def file(extra="", hint=""):
    text = "[sites]\nA = 3\nB = 3\nC = 1\n[links]\nA = { B = 100, C = 60 }\nB = { C = 60 }\n"
    text += f'[copies.berths]\nA = ["B", "C"]\n[copies.sailings]\nA = ["B"{extra}]\n'
    if SHAPE != "lazy":
        text += 'B = ["A"]\n[groups]\nG = ["A", "B"]\n'
    return text + f"[settings]\n{SETTINGS}\n{hint}\n" + 'allow_stale = ["berths", "sailings"]\n' * IS_CONTROL


class Client:
    def __init__(self, site):
        self.site, self.connection = site, None

    def run(self, statements):
        """The answers, or None unless all succeeded."""
        try:
            self.connection = self.connection or connect(self.site, connect_timeout=2)
            return [sql(self.connection, it) for it in statements]
        except psycopg2.errors.DivisionByZero:
            return [[(False,)]]
        except psycopg2.Error:
            if self.connection:
                self.connection.close()
            self.connection = None
            time.sleep(0.1)
            return None


def book(site, here, other):
    client = Client(site)
    while not is_over.wait(0.02):
        client.run([f"SELECT book('{here}', '{other}', 0)"])


def change_and_look(sites, k, kind):
    a, b, forms = Client(sites["A"]), Client(sites["B"]), itertools.cycle(FORMS)
    first, began = {"low": 2000, "new row": 10000}.get(kind, 10), time.monotonic()
    locked = "shared WHERE port = 'G' AND k = 0" if kind == "group" else f"notes WHERE port = 'B' AND k = {k}"
    for n in itertools.count(first):
        if is_over.wait(4 if kind == "function" else 0.15):
            return
        change, shows = (it.format(n=n, bound=100 + int(time.monotonic() - began) // 6) for it in KINDS[kind])
        if a.run([change]) is None:
            continue
        # A change of the schema may be answered with a warning that a site lacks it.
        if kind == "function" and a.connection.notices:
            a.connection.notices.clear()
            continue
        statements, at = FORMS[form := next(forms)]
        if (answers := b.run([it.format(k=k, shows=shows, locked=locked) for it in statements])) is not None:
            looks[kind] += 1
            if answers[at] != [(True,)]:
                misses.append((kind, form, n, faults[-1]))


def start(folder, name):
    program = EARLIER if EARLIER and name not in NEWER else THIS
    subprocess.run([program, "fault", "start", name, "--dir", folder], check=True, capture_output=True)


def apply(folder):
    must(folder, "apply", f"{folder}/next.toml", "--timeout", "60")


def strike(folder, fault, number):
    def nodes(site):
        return endpoints(folder)[site]["nodes"]

    def leader(site):
        return defaults.leader(folder, site, nodes(site), 60)

    match fault.split():
        case ["kill" | "pause" as verb, site]:
            must(folder, "fault", verb, name := leader(site)["name"]), time.sleep(2)
            start(folder, name) if verb == "kill" else must(folder, "fault", "resume", name)
        case ["stop", site]:
            os.kill((node := leader(site))["pid"], signal.SIGTERM), becomes(lambda: not is_alive(node), 30)
            start(folder, node["name"])
        case ["restart", site]:
            names = [it["name"] for it in nodes(site)]
            must(folder, "fault", "kill", *names), [start(folder, it) for it in names]
        case ["slow", site, ms]:
            must(folder, "fault", "slow", site, ms), time.sleep(4), must(folder, "fault", "slow", site, "0")
        case ["apply"]:
            Path(folder, "next.toml").write_text(file(', "C"' * (number % 2)))
            apply(folder)
        case ["cover", then]:
            Path(folder, "next.toml").write_text(file(hint=next(HINTS)))
            apply(folder), strike(folder, f"{then} A", number)
        case words:
            must(folder, "fault", *words), time.sleep(2.5), must(folder, "fault", "heal")


with contextlib.ExitStack() as stack:
    tmp = stack.enter_context(tempfile.TemporaryDirectory())
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{tmp}/ahead.so", "-xc", "-"], input=SHIM, text=True, check=True)
    # The earlier release trusts the wall clocks.
    if EARLIER:
        defaults.BIN = EARLIER
    else:
        os.environ["LD_PRELOAD"] = f"{tmp}/ahead.so"
    folder, sites = stack.enter_context(cluster(file(), "--memory", "256"))
    for port, text in [
        ("A", SCHEMA),
        ("A", "INSERT INTO berths VALUES ('A', 0, 0), ('A', 1, 0)"),
        (
            "A",
            "INSERT INTO sailings SELECT 'A', k, CASE k WHEN 0 THEN 999999 WHEN 1 THEN 1 ELSE 500 END FROM generate_series(0, 3999) k",
        ),
        ("B", "INSERT INTO sailings VALUES ('B', 0, 999999)"),
        ("B", "INSERT INTO notes SELECT 'B', k, 0 FROM generate_series(0, 9) k"),
        *[("A", "INSERT INTO shared VALUES ('G', 0, 0)")] * ("group" in KINDS),
    ]:
        if isinstance(answer := patiently(sites[port], text, 60), str):
            not_staged(f"{text[:40]}: {answer}")
    for name in NEWER if EARLIER else []:
        must(folder, "fault", "kill", name), start(folder, name), time.sleep(2)
    work = [(book, (sites["A"], "A", "A" if SHAPE == "lazy" else "B"))] * 2 + [(book, (sites["B"], "B", "A"))]
    work += [(change_and_look, (sites, k, kind)) for k, kind in enumerate(KINDS)]
    threads = [threading.Thread(target=target, args=args, daemon=True) for target, args in work]
    [it.start() for it in threads]
    plan = ["kill A", "stop A", "stop A", "pause A", "restart A", "kill B", "pause B", "apply", "cut A B"]
    plan += ["slow A 300", "slow B 300", "slow A 1100", "partition A B,C", "partition B A,C"]
    plan += ["cover stop", "cover kill", "cover restart"]
    dice.shuffle(plan)
    try:
        for fault in ["slow A 300"] if IS_CONTROL else plan:
            time.sleep(dice.uniform(2, 4)), faults.append(fault)
            strike(folder, fault, faults.count("apply"))
        # Every kind must work again, so no stream has stalled.
        before = looks.copy()
        has_recovered = becomes(lambda: all(looks[kind] > before[kind] for kind in KINDS), 60)
    finally:
        is_over.set(), [it.join(30) for it in threads]
    stalled = "" if has_recovered else f"; no look since the faults: {[it for it in KINDS if looks[it] == before[it]]}"
    verdict(misses or stalled, f"{len(misses)} of {looks.total()} looks missed a change {misses[:8]}, of {dict(looks)}{stalled}")
