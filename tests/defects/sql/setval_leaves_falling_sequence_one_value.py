#!/usr/bin/python3
"""A setval to another site's id leaves the site that made a descending integer sequence only its very last value, -2147483648.

Promise: after a setval that succeeds, nextval goes on for as long as the sequence has values (P92).
"""
import time
from common import attempt, cluster, connect, not_staged, sql, verdict


def patiently(connection, *texts):
    """The answers, once a busy machine has let all of them through."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        told = [attempt(connection, text) for text in texts]
        if not any(it in ("40001", "40003", "42P01", "53T01", "55T01", "55T02", "57014") for it in told):
            return told
        sql(connection, "ROLLBACK"), time.sleep(0.1)
    not_staged(f"{texts} got {told}")


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n", "--memory", "128") as (_, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    patiently(a, "CREATE SEQUENCE IF NOT EXISTS s AS integer INCREMENT -1")
    lowest = patiently(b, "SELECT nextval('s')")[0][0][0]
    patiently(a, f"SELECT setval('s', {lowest})")
    drawn = [patiently(site, "SELECT nextval('s')")[0] for site in (a, a, b, b)]
    verdict(len({it[0][0] for it in drawn if isinstance(it, list) and it[0][0] < lowest}) != 4, f"after {lowest}, A and B drew {drawn}")
