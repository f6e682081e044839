"""No booking misses an answered sell-out while each node goes from the earlier release to this one, nor after the upgrade."""

import itertools
import sys
import threading
import time

from common import BIN, cluster, connect, sql, verdict
from programs import NODES, Programs

EARLIER, THIS = BIN, sys.argv[1]
TOML = '[sites]\nA = 3\nB = 3\n[links]\nA = { B = 100 }\n[copies.berths]\nA = ["B"]\n[copies.sailings]\nA = ["B"]\nB = ["A"]\n[settings]\nlanes = "%s"\n'
SCHEMA = """CREATE TABLE berths (port text, v integer, open boolean, PRIMARY KEY (port, v));
CREATE TABLE sailings (port text, v integer, free integer, PRIMARY KEY (port, v));
CREATE FUNCTION book(here text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
  PERFORM 1 FROM berths WHERE port = 'A' AND v = 0 AND open;
  UPDATE sailings SET free = free - 1 WHERE port = here AND v = 0;
  RETURN EXISTS (SELECT 1 FROM sailings WHERE port = 'A' AND v = 1 AND free > 0); END $$"""


def attempt(site, text):
    """None if it was refused, or met a node that is being replaced."""
    try:
        connection = connect(site)
        try:
            return sql(connection, text)
        finally:
            connection.close()
    except Exception:
        return None


def sell_out_and_book(sites, is_over, tries):
    for free in itertools.cycle([0, 1]):
        for _ in range(8):
            attempt(sites["A"], "SELECT book('A')")
        if is_over.is_set():
            return
        if attempt(sites["A"], f"UPDATE sailings SET free = {free} WHERE port = 'A' AND v = 1") == 1:
            if (has_room := attempt(sites["B"], "SELECT book('B')")) is not None:
                tries.append(has_room == [(free > 0,)])


def upgrade(lanes, order):
    with cluster(TOML % lanes, "--memory", "128") as (folder, sites):
        it, is_over, tries = Programs(folder), threading.Event(), []
        sql(connect(sites["A"]), SCHEMA)
        for port in "AB":
            while (
                attempt(
                    sites[port], f"INSERT INTO sailings VALUES ('{port}', 0, 999999), ('{port}', 1, 1) ON CONFLICT DO NOTHING"
                )
                is None
            ):
                time.sleep(0.1)
        (load := threading.Thread(target=sell_out_and_book, args=(sites, is_over, tries))).start()

        def go_on():
            due, deadline = len(tries) + 4, time.monotonic() + 60
            while len(tries) < due and time.monotonic() < deadline:
                time.sleep(0.1)
            it.expect(len(tries) >= due, "bookings have stopped")

        try:
            for name in (name for port in order for name in NODES if name[0] == port):
                it.install(THIS, [name]), go_on()
            code, text = it.run(THIS, "upgrade")
            it.expect(not code, text), go_on(), go_on()
        finally:
            is_over.set(), load.join()
        it.expect(all(tries), f"{tries.count(False)} bookings missed a change")
        print(f"lanes {lanes}, {order[0]} first: {tries.count(False)} of {len(tries)} bookings missed a change", flush=True)
        return it.wrong


wrong = [problem for lanes, order in itertools.product(["on", "off"], ["AB", "BA"]) for problem in upgrade(lanes, order)]
verdict(wrong, f"{wrong[:8]}")
