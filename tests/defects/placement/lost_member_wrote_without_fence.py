#!/usr/bin/python3
"""The member of a group that is highest in the order writes without a fence. If it is lost, the versions that it gave must not be given again (P22).

This guards against a cure for lost_port_raises_numbers.py that spares the rows for which the survivors have no fence.
"""
from common import *

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }\n[groups]\nG = ["B", "C"]\n[settings]\norder = ["A", "C", "B"]\n'
ROW = "WHERE o = 'G' AND k = 1"
with cluster(TOML, "--memory", "128") as (folder, sites):
    b, c = connect(sites["B"]), connect(sites["C"])
    for connection in b, c:
        sql(connection, "SET statement_timeout = '60s'")
    sql(c, "CREATE TABLE t (o text, k int, v int, PRIMARY KEY (o, k))")
    sql(c, "INSERT INTO t VALUES ('G', 1, 0)")
    deadline = time.monotonic() + 60
    while attempt(b, f"SELECT v FROM t {ROW}") != [(0,)]:
        if time.monotonic() > deadline:
            not_staged("the row did not reach B")
        time.sleep(0.1)
    tidemark(folder, "fault", "partition", "--one-way", "C", "rest").check_returncode()
    shown = attempt(c, f"UPDATE t SET v = 1 {ROW} RETURNING _version")
    if not isinstance(shown, list):
        not_staged(f"C got {shown} while nobody heard it")
    tidemark(folder, "fault", "kill", "C").check_returncode()
    if tidemark(folder, "retire", "C", "--heir", "B", "--yes", "--accept").returncode:
        failed("C was not retired")
    given = sql(b, f"UPDATE t SET v = 2 {ROW} RETURNING _version")
    verdict(given <= shown, f"C gave the row version {shown}, and B then gave it {given}")
