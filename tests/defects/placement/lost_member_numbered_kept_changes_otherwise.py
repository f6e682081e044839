#!/usr/bin/python3
"""A consumer that has followed a group's feed at a lost member must not go on silently, even from a number that the survivors have (P30).

C's change is lost, and B's later one is kept. So C gave the number 3 to the first, and the survivors count the second as their third.
This guards against a cure for lost_port_raises_numbers.py that lets all the kept changes keep their numbers.
"""
from common import *

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[groups]\nG = ["B", "C"]\n'
TOML += '[copies.t]\n[settings]\norder = ["A", "B", "C"]\nlate_tables = ["t"]\nlanes = "off"\n'


def follow(connection, after):
    return attempt(connection, f"SELECT seq, (key->>'k')::int FROM tidemark.changes('t', 'G', '{after}', 100)")


def update(connection, k):
    deadline = time.monotonic() + 20
    while (answer := attempt(connection, f"UPDATE t SET v = 1 WHERE o = 'G' AND k = {k}")) != 1:
        if time.monotonic() > deadline:
            not_staged(f"the update of row {k} got {answer}")
        time.sleep(0.1)


def wait_for(connection, feed):
    deadline = time.monotonic() + 20
    while follow(connection, 0) != feed:
        if time.monotonic() > deadline:
            not_staged(f"C's feed did not become {feed}")
        time.sleep(0.02)


with cluster(TOML, "--memory", "128") as (folder, sites):
    b, c = connect(sites["B"]), connect(sites["C"])
    for connection in b, c:
        sql(connection, "SET statement_timeout = '60s'")
    sql(b, "CREATE TABLE t (o text, k int, v int, PRIMARY KEY (o, k))")
    sql(b, "INSERT INTO t VALUES ('G', 1, 0), ('G', 2, 0)")
    wait_for(c, [(1, 1), (2, 2)])
    # C's request for a fence gets through, and its update is still on the way when it is cut off.
    tidemark(folder, "fault", "slow", "C", "400").check_returncode()
    update(c, 1)
    tidemark(folder, "fault", "partition", "--one-way", "C", "rest").check_returncode()
    update(b, 2)
    wait_for(c, [(1, 1), (2, 2), (3, 1), (4, 2)])
    [(third,)] = sql(c, "SELECT max(cursor) FROM tidemark.changes('t', 'G', 0, 3)")
    tidemark(folder, "fault", "kill", "C").check_returncode()
    if tidemark(folder, "retire", "C", "--heir", "B", "--yes", "--accept").returncode:
        failed("C was not retired")
    kept = follow(b, 0)
    if sql(b, "SELECT v FROM t WHERE o = 'G' AND k = 1") != [(0,)]:
        not_staged("C's change was not lost")
    rest = follow(b, third)
    verdict(rest != "55T04", f"the survivors' feed is {kept}, and after C's number 3 it gives {rest}")
