#!/usr/bin/python3
"""A new function makes `plans` late at A. Until B heard of that, a closing was answered at once, and B's bookings did not wait for it."""

import time
from concurrent.futures import ThreadPoolExecutor

from common import cluster, connect, seconds_until_write, sql, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA.B = 300\n[copies]\nweather.A = ['B']\nplans.A = ['B']\n"
BERTHS = 30
TABLES = "".join(f"CREATE TABLE {it} (o text, id int, open int, PRIMARY KEY (o, id));" for it in ("weather", "plans", "bookings"))
REPLAN = "UPDATE plans SET open = (SELECT open FROM weather WHERE o = 'A') WHERE o = 'A'"


def close_and_book(berth):
    """Only those that were answered at once are booked, so that no earlier booking changes the verdict."""
    a, b = connections[berth]
    time.sleep(0.3 + berth * 0.02)
    began = time.monotonic()
    sql(a, f"UPDATE plans SET open = 0 WHERE o = 'A' AND id = {berth}")
    booking = f"INSERT INTO bookings SELECT 'B', id, open FROM plans WHERE o = 'A' AND id = {berth} RETURNING open"
    return time.monotonic() - began < 0.15 and sql(b, booking) == [(1,)]


with cluster(TOML) as (folder, sites), ThreadPoolExecutor(BERTHS) as pool:
    sql(connect(sites["A"]), f"{TABLES} INSERT INTO plans SELECT 'A', n, 1 FROM generate_series(0, {BERTHS}) n")
    seconds_until_write(sites["A"], "UPDATE plans SET open = 1 WHERE o = 'A'", 20)
    migrator, connections = connect(sites["A"]), [(connect(sites["A"]), connect(sites["B"])) for _ in range(BERTHS)]
    outcomes = pool.map(close_and_book, range(BERTHS))
    sql(migrator, f"CREATE FUNCTION replan() RETURNS void LANGUAGE sql AS $${REPLAN}$$")
    verdict(booked := sum(outcomes), f"{booked} closed berths were booked")
