#!/usr/bin/python3
"""`retire --backup` opens the rows that come whole from a copy before the heir has the backup's request ids. A client that is repeating a payment
at the heir meanwhile pays again.

Promise: a transaction with a request id takes effect at most once (P73).
"""
import time
from concurrent.futures import ThreadPoolExecutor
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

PAY = "UPDATE accounts SET paid = paid + 1 WHERE port = 'B' RETURNING paid"


def run(connection, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


def repeat(connection, retiring):
    """Until the heir writes the row, or for one more time once the command has ended."""
    while not retiring.done():
        if isinstance(answer := attempt(connection, f"SET tidemark.request_id = 'saved'; {PAY}"), list):
            return answer
        time.sleep(0.005)
    return run(connection, "saved", PAY)


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[copies.accounts]\nB = ['A']\n", "--memory", "128") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    run(b, "schema", "CREATE TABLE accounts (port text PRIMARY KEY, paid integer) WITH (tidemark.owner_column = port)")
    run(b, "open", "INSERT INTO accounts VALUES ('B', 0)")
    if run(b, "saved", PAY) != [(1,)] or tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the payment or the backup failed")
    if run(a, "arrived", "SET tidemark.max_lag = 0; SELECT paid FROM accounts WHERE port = 'B'") != [(1,)]:
        not_staged("the payment did not reach the copy")
    tidemark(folder, "fault", "kill", "B", check=True)
    with ThreadPoolExecutor() as pool:
        retiring = pool.submit(tidemark, folder, "retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120", "--backup", f"{folder}-saved")
        answer = repeat(connect(sites["A"]), retiring)
    if retiring.result().returncode:
        failed(f"retire failed: {retiring.result().stderr.strip()}")
    rows = run(a, "look", "SELECT paid FROM accounts")
    verdict(not answer == rows == [(1,)], f"the repeat gets {answer}, and the heir has {rows}")
