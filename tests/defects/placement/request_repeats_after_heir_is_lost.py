#!/usr/bin/python3
"""D books, is backed up and lost. Then its heir C is lost too, and D's rows come from that backup. A repeat of the request booked again.

Cause: `retire C --backup` loaded only the ids that C had answered for when the backup was made, and D was not retired then.
Correct: the repeat gets its first answer, and there is one booking.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC = { D = 5 }\n"""
BOOK = "INSERT INTO bookings (owner) VALUES ('D') RETURNING id"


def run(site, id, text):
    deadline, again = time.monotonic() + 120, {"40001", "40003", "53T01", "55T01", "55T02", "57014"}
    while isinstance(answer := attempt(connect(sites[site]), f"SET tidemark.request_id = '{id}'; {text}"), str) and answer in again:
        if time.monotonic() > deadline:
            not_staged(f"{text} gave {answer}")
        time.sleep(0.1)
    return answer


def insist(*words):
    if tidemark(folder, *words).returncode:
        failed(f"{' '.join(words[:2])} failed")


with cluster(TOML, "--memory", "128") as (folder, sites):
    run("D", "schema", "CREATE TABLE bookings (owner text, id bigserial, PRIMARY KEY (owner, id))")
    first = run("D", "book", BOOK)
    insist("backup", saved := f"{folder}-saved")
    for lost, heir in "DC", "CA":
        tidemark(folder, "fault", "kill", lost, check=True)
        insist("retire", lost, "--heir", heir, "--yes", "--accept", "--backup", saved, "--timeout", "120")
    repeat, rows = run("A", "book", BOOK), run("A", "look", "SELECT id FROM bookings WHERE owner = 'D'")
    verdict(not first == repeat == rows, f"the request gave {first} and its repeat {repeat}, and the bookings are {rows}")
