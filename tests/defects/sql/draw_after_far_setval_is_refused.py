#!/usr/bin/python3
"""A block loads an id above 2^53, inserts, sets the sequence to the highest id and inserts again. It gets 0A000, though its site has values.

Promise: accepted SQL means what it means in PostgreSQL (P92).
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
    patiently(a, "CREATE SEQUENCE IF NOT EXISTS s")
    steps = "BEGIN", f"SELECT setval('s', {10**18})", "SELECT setval('s', nextval('s'))", "SELECT nextval('s')"
    *_, first, second = patiently(b, *steps)
    verdict(isinstance(first, str) or second != [(first[0][0] + 1,)], f"after {first} came {second}")
