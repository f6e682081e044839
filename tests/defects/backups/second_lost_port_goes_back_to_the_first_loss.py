"""Two ports are lost one after the other, and `retire C D --backup URL` drops all that D had saved since C stopped: rows and request ids.

Class: loss
Promise: docs/continuous-backups.md, "Restoring a lost port": rows with no copy "and the request ids, come from the port's last saved second". P73.
Cause: crates/tidemark/src/commands/backup/continuous/lost_port.rs `extract_sites` reads all the lost ports at one position, the least of their ends.
  Its warning that "the backup goes on" compares with that same least end, so it is not given either. The ports cannot be retired one at a time,
  since all others must be up. If C has been down for a day, a day of D's saved bookings is lost. No table has a copy here, and nothing was cut off.
Right outcome: the heir has D's 20 later bookings and answers their repeats as D did, or the command refuses.
"""

import time

from _continuous import becomes, check, is_saved, position, said, store
from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 10, C = 10, D = 10 }\nB = { C = 10, D = 10 }\nC = { D = 10 }\n[backup]\nto = "%s"\n"""
BOOK = "SET tidemark.request_id = 'r%d'; INSERT INTO bookings VALUES ('D', gen_random_uuid()) RETURNING id"


def losses(c_goes_first):
    with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):
        d = connect(sites["D"])
        sql(d, "CREATE TABLE bookings (port text, id uuid, PRIMARY KEY (port, id))")
        if not is_saved(url, position(d)):
            not_staged("nothing was saved")
        if c_goes_first:
            tidemark(folder, "fault", "kill", "C-1").check_returncode()
            time.sleep(2)
        answers = [sql(d, BOOK % n) for n in range(20)]
        if not becomes(lambda: "has saved" not in said(check(url, "--until", position(d), "--without", "C")), 20):
            not_staged("D's bookings were not saved")
        time.sleep(3)
        tidemark(folder, "fault", "kill", "D-1", *["C-1"] * (not c_goes_first)).check_returncode()
        done = tidemark(folder, "retire", "C", "D", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
        if done.returncode:
            return (0, 0) if c_goes_first and "nothing has been changed" in said(done) else failed(said(done))
        a = connect(sites["A"])
        kept = sql(a, "SELECT id FROM bookings WHERE port = 'D'")
        return sum(answer[0] not in kept for answer in answers), sum(attempt(a, BOOK % n) != answers[n] for n in range(20))


if (control := losses(False)) != (0, 0):
    not_staged(f"when both are lost at once: {control}")
rows, ids = losses(True)
verdict(rows + ids > 0, f"of 20 bookings that D had saved, {rows} are missing at the heir, and {ids} repeats got another answer")
