"""`retire --backup URL` leaves out request ids that the lost port had saved, and whose rows the heir keeps, so their repeats take effect twice.

Class: wrong
Promise: docs/continuous-backups.md, "Restoring a lost port": "the request ids come from the port's last saved second". docs/request-ids.md: a request takes effect once.
Cause: crates/tidemark/src/commands/backup/continuous/lost_port.rs `copied_through` cuts the backup at the least of all tables' best copies.
  One holder that was down before the loss, here of an empty table, so takes all ids back to when it stopped. But the other copies are kept as far as
  they go, so the heir has the bookings without their ids. The warning says "so that all tables agree", and does not mention ids.
Right outcome: the heir has five bookings after the five repeats.
"""

import time

from _continuous import await_saved, becomes, said, store
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB = { C = 10 }
[report_copies.bookings]\nC = ["A"]\n[report_copies.rates]\nC = ["B"]\n[backup]\nto = "%s"\n"""
COUNT = "SELECT count(*) FROM bookings WHERE port = 'C'"
BOOK = "SET tidemark.request_id = 'r%d'; INSERT INTO bookings VALUES ('C', gen_random_uuid()) RETURNING id"


def bookings_after_repeats(is_b_down):
    with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
        c = connect(sites["C"])
        sql(
            c,
            "CREATE TABLE bookings (port text, id uuid, PRIMARY KEY (port, id)); CREATE TABLE rates (port text PRIMARY KEY) WITH (tidemark.owner_column = port)",
        )
        await_saved(url, c)
        if is_b_down:
            tidemark(folder, "fault", "kill", "B-1").check_returncode()
            time.sleep(3)
        for n in range(5):
            sql(c, BOOK % n)
        await_saved(url, c, "--without", "B")
        if not becomes(lambda: attempt(connect(sites["A"]), COUNT) == [(5,)], 60):
            not_staged("A has not got the bookings")
        tidemark(folder, "fault", "kill", "C-1").check_returncode()
        if is_b_down:
            tidemark(folder, "fault", "start", "B-1").check_returncode()
        done = tidemark(folder, "retire", "C", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
        if done.returncode:
            not_staged(said(done))
        a = connect(sites["A"])
        for n in range(5):
            attempt(a, BOOK % n)
        return sql(a, COUNT)[0][0]


if (control := bookings_after_repeats(False)) != 5:
    not_staged(f"{control} bookings with no holder down")
count = bookings_after_repeats(True)
verdict(count != 5, f"5 saved requests were repeated at the heir, which then has {count} bookings")
