#!/usr/bin/python3
"""`retire --backup` loads all rows but one that is rejected, and the operator goes on without that, as advised. The heir has no request ids, and pays again.

Promise: a transaction with a request id takes effect at most once (P73).
The heir cannot tell which request wrote the rejected row, so it confirms neither.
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
    run(connect(sites["B"]), "notes", "CREATE TABLE notes (port text PRIMARY KEY, n integer) WITH (tidemark.owner_column = port)")
    run(connect(sites["B"]), "note", "INSERT INTO notes VALUES ('B', -1)")
    if pay(sites["B"], "saved") != [(1,)] or tidemark(folder, "backup", f"{folder}-saved").returncode:
        failed("the payment or the backup failed")
    run(connect(sites["B"]), "mend", "UPDATE notes SET n = 1 WHERE port = 'B'")
    run(connect(sites["A"]), "check", "SET LOCAL tidemark.scope = 'all'; ALTER TABLE notes ADD CHECK (n >= 0)")
    tidemark(folder, "fault", "kill", "B", check=True)
    retire = ["retire", "B", "--heir", "A", "--yes", "--timeout", "120"]
    if "but not these" not in (said := tidemark(folder, *retire, "--backup", f"{folder}-saved").stderr):
        not_staged(f"no row was rejected: {said.strip()}")
    retired = tidemark(folder, *retire, "--accept")
    if retired.returncode:
        failed(f"retire failed: {retired.stderr.strip()}")
    answers = [pay(sites["A"], id) for id in ("saved", "new")]
    answers.append(run(connect(sites["A"]), "note", "INSERT INTO notes VALUES ('B', -1)"))
    verdict(answers != ["55T07", [(2,)], "55T07"], f"the saved request, a new one and that of the rejected row get {answers}")
