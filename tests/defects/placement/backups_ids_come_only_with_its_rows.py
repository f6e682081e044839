#!/usr/bin/python3
"""`retire --backup` gives the heir no request ids unless it also loads rows. So a payment is made again if its row comes from a copy, or if the
command refuses a table and the operator loads the row by hand, as advised.

Promise: a transaction with a request id takes effect at most once (P73).
The heir cannot tell what was loaded by hand, so there the repeat is in doubt.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict


def run(connection, id, text):
    deadline = time.monotonic() + 120
    while (answer := attempt(connection, f"SET tidemark.request_id = '{id}'; {text}")) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


def pay(site, id):
    return run(connect(site), id, "UPDATE accounts SET paid = paid + 1 WHERE port = 'B' RETURNING paid")


def answers_at_heir(has_copy):
    copies = "[copies.accounts]\nB = ['A']\n" * has_copy
    with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n" + copies, "--memory", "128") as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        run(b, "schema", "CREATE TABLE accounts (port text PRIMARY KEY, paid integer, note text) WITH (tidemark.owner_column = port)")
        run(b, "open", "INSERT INTO accounts VALUES ('B', 0)")
        if pay(sites["B"], "saved") != [(1,)] or tidemark(folder, "backup", f"{folder}-saved").returncode:
            failed("the payment or the backup failed")
        run(a, "drop", "ALTER TABLE accounts DROP note")
        tidemark(folder, "fault", "kill", "B", check=True)
        retire = ["retire", "B", "--heir", "A", "--yes", "--accept", "--timeout", "120"]
        retired = tidemark(folder, *retire, "--backup", f"{folder}-saved")
        if not has_copy:
            if "COPY their rows" not in retired.stderr:
                not_staged(f"the table was not refused: {retired.stderr.strip()}")
            run(a, "by hand", "SET tidemark.use_unaccepted_rows = on; INSERT INTO accounts VALUES ('B', 1)")
            retired = tidemark(folder, *retire)
        if retired.returncode or run(a, "look", "SELECT paid FROM accounts") != [(1,)]:
            failed(f"the heir did not get the row: {retired.stderr.strip()}")
        return [pay(sites["A"], id) for id in ("saved", "new")]


by_hand, from_copy = answers_at_heir(False), answers_at_heir(True)
verdict((by_hand, from_copy) != (["55T07", [(2,)]], [[(1,)], [(2,)]]), f"the saved request and a new one get {by_hand} after a load by hand, and {from_copy} from a copy")
