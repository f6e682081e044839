#!/usr/bin/python3
"""Each answer listed the change feeds that its statement had read, and nothing counted those lists.

A query of 240 kB that reads 512 feeds over and over made its node take 280 MiB more.
Correct: it is answered, and the node takes little more than before.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

NAMES = [f"{'t' * 55}{number:03}" for number in range(512)]
READ_ALL = "SELECT count(*) FROM names, tidemark.changes(n, 'A', 0, 0);"
GROWTH_MIB_MAX = 100


def run(text):
    connection = connect(site)
    sql(connection, "SET statement_timeout = '300s'")
    if (answer := attempt(connection, text)) in ("40001", "40003", "53200", "53T01", "55T01", "55T02", "57014"):
        not_staged(f"{text[:60]} got {answer}")
    return answer


def peak_mib():
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{site['nodes'][0]['pid']}/status") if line.startswith("VmHWM"))


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    site, tables = sites["A"], "".join(f"CREATE TABLE {name} (id int PRIMARY KEY);" for name in NAMES)
    assert run(f"{tables} CREATE TABLE names (n text); INSERT INTO names SELECT unnest(ARRAY{NAMES})") == len(NAMES)
    before = peak_mib()
    answer, growth = run(READ_ALL * 4000), peak_mib() - before
    verdict(answer != [(0,)] or growth > GROWTH_MIB_MAX, f"it gets {answer}, and the node grows by {growth} MiB")
