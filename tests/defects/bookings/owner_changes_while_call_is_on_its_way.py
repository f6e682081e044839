"""A call that chooses its owner by a row that keeps changing gets `42501`, although each of its branches writes only one site's rows.

Class: promise
Promise: docs/forwarding.md: "a function that sells at one port, or else joins a waiting list at another".
Cause: a transaction was never sent twice to one site, since a refusal did not say whether the run had written anything there.
Right outcome: each call orders at one of them. One that does write at both sites still gets `42501`, in either order, and has no effect.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
sites = { A = 1, B = 1 }
links.A.B = 40
copies.sailings.A = ["B"]
accepts_writes.A = ["B"]
settings.late_tables = ["sailings"]
"""
SCHEMA = """
CREATE TABLE sailings (port text, k int, free int, PRIMARY KEY (port, k));
CREATE TABLE orders (port text, id float8, PRIMARY KEY (port, id));
INSERT INTO sailings VALUES ('A', 1, 0);
CREATE FUNCTION book(v int) RETURNS text LANGUAGE sql AS $$
    INSERT INTO orders SELECT CASE WHEN free % 2 = 0 THEN 'A' ELSE 'B' END, random() FROM sailings WHERE port = 'A' AND k = v
    RETURNING port
$$;
"""
BOTH = "INSERT INTO orders VALUES ('{}', 2); INSERT INTO orders VALUES ('{}', 2)"
has_ended = threading.Event()


def keep_selling():
    while not has_ended.wait(0.002):
        attempt(owner, "UPDATE sailings SET free = free - 1 WHERE port = 'A' AND k = 1")


with cluster(TOML, "--memory", "256") as (folder, sites), ThreadPoolExecutor() as pool:
    owner, desk = connect(sites["A"]), connect(sites["B"])
    sql(owner, SCHEMA)
    time.sleep(2)
    if (control := attempt(desk, "SELECT book(1)")) != [("A",)]:
        not_staged(f"the control got {control}")
    selling = pool.submit(keep_selling)
    try:
        calls = [attempt(desk, "SELECT book(1)") for _ in range(30)]
    finally:
        has_ended.set()
    selling.result()
    answers = collections.Counter(it if isinstance(it, str) else it[0][0] for it in calls)
    both = [attempt(desk, BOTH.format(*ports)) for ports in ("AB", "BA")]
    rows = sum(sql(it, f"SELECT count(*) FROM orders WHERE port = '{port}'")[0][0] for port, it in (("A", owner), ("B", desk)))
    is_right = set(answers) <= {"A", "B"} and both == ["42501"] * 2 and rows == 31
    verdict(not is_right, f"the calls got {dict(answers)}, writes at both sites got {both}, and there are {rows} orders")
