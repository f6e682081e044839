#!/usr/bin/python3
"""`retire --backup` brings back a lost port's rows without its request ids. A payment that those rows have is made again at the heir.

Correct: the heir gives the first answer, as after a handover or a restore. A request that was lost with the port runs afresh.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict


def run(connection, id, text):
    deadline = time.monotonic() + 60
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


def pay(site, id):
    return run(connect(site), id, "UPDATE accounts SET paid = paid + 1 WHERE port = 'B' RETURNING paid")


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "128") as (folder, sites):
    run(connect(sites["B"]), "schema", "CREATE TABLE accounts (port text PRIMARY KEY, paid integer) WITH (tidemark.owner_column = port)")
    run(connect(sites["B"]), "open", "INSERT INTO accounts VALUES ('B', 0)")
    if pay(sites["B"], "saved") != [(1,)] or tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the payment or the backup failed")
    pay(sites["B"], "lost")
    tidemark(folder, "fault", "kill", "B", check=True)
    retired = tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved")
    if retired.returncode:
        failed(f"retire failed: {retired.stderr.strip()}")
    answers = [pay(sites["A"], id) for id in ("saved", "lost", "new")]
    verdict(answers != [[(1,)], [(2,)], [(3,)]], f"the saved request, the lost one and a new one get {answers}")
