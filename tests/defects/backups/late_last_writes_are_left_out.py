"""With two lanes, `retire --backup URL` leaves out a lost port's last saved bookings, and opens their copy unasked.

Class: loss
Promise: docs/continuous-backups.md: a copy that ends before the port's last saved second "gets the later writes from the backup".
Cause: `extract_sites` looks for writes after the furthest copy's end. That of an early table is a lead ahead of the late writes.
Right outcome: the heir has every booking. With `control`, C holds no early table.
"""

import sys
import threading
import time

from _continuous import await_saved, store
from _limits import must, patiently, said
from defaults import attempt, cluster, connect, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 150, C = 150 }\nB.C = 150\n[backup]\nto = "%s"
[settings]\nlanes = "on"\nlate_tables = ["bookings"]\n[copies.bookings]\nB = ["A"]\n[copies.plans]\nA = ["B"]\n"""
TABLES = "CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id)); CREATE TABLE plans (port text PRIMARY KEY) WITH (tidemark.owner_column = port)"
BOOK = "SET tidemark.request_id = '{0}'; INSERT INTO bookings VALUES ('B', {0})"

with (
    store() as (_, url),
    cluster(CLUSTER % url + 'B = ["C"]\n' * ("control" not in sys.argv), "--memory", "256") as (folder, sites),
):
    patiently(sites["A"], TABLES), time.sleep(3)
    b, booked = connect(sites["B"]), []
    (cut := threading.Timer(3, must, (folder, "fault", "partition", "B", "rest"))).start()
    for id in range(100_000):
        if not cut.is_alive():
            break
        booked += [id] * (attempt(b, BOOK.format(id)) == 1)
    time.sleep(2), await_saved(url, b, "--without", "A", "--without", "C"), must(folder, "fault", "kill", "B")
    told = said(must(folder, "retire", "B", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept"))
    lost = set(booked) - {id for (id,) in patiently(sites["A"], "SELECT id FROM bookings WHERE port = 'B'")}
    repeat = [
        patiently(sites["A"], it.format(booked[-1])) for it in (BOOK, "SELECT id FROM bookings WHERE port = 'B' AND id = {}")
    ]
verdict(
    bool(lost),
    f"the heir lacks {len(lost)} of {len(booked)} saved bookings, and the last one's repeat and row are {repeat}. {told}",
)
