"""If a lost port's heir is lost before `--accept`, `retire` loads the first port's saved rows again at the heir's standby, which
has them already. A booking that an administrator had deleted comes back, and any other row makes every run fail with `23505`.

Class: wrong
Promise: docs/lost-port.md, "a further port is lost ... after that": "Retire it with `--accept`, which loads what is left of both,
and accepts both." "A row that you have mended stays as it is." d35c3701 keeps both promises here.
Cause: `ends_here` (crates/base/src/retirement.rs, from 2dcaf71e) now fills the heir's standby at the gathering, so that it gets the
loaded rows and the mends too. `LostHeirs::uncopied` (crates/tidemark/src/commands/retire/lost_heirs.rs) counts only those lost heirs
that were a part's only holder. So the rows belong to the first round again, whose batches went to another site, and are sent anew.
Right outcome: the command succeeds, and the last heir has what the first had.
In the control the heir has no standby.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import await_saved, said, store
from _takeover import fault, patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 10 }\nB.C = 10\n[settings]\nadmin_sites = ["C"]\n'


def after_two_losses(standby, ids):
    """The port has these bookings, and an administrator deletes the first at its heir."""
    with store() as (_, url), cluster(f'{TOML}{standby}[backup]\nto = "{url}"\n', "--memory", "128") as (folder, sites):
        patiently(sites["B"], "SELECT 1")
        patiently(sites["C"], "CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id))")
        patiently(sites["B"], "SELECT * FROM bookings")
        sql(b := connect(sites["B"]), f"INSERT INTO bookings SELECT 'B', unnest(ARRAY{ids})")
        await_saved(url, b)
        fault(folder, "kill", "B"), time.sleep(4)
        tidemark(folder, "retire", "B", "--heir", "A", "--yes", "--lost").check_returncode()
        if patiently(sites["A"], "SET tidemark.use_unaccepted_rows = on; DELETE FROM bookings WHERE port = 'B' AND id = 1") != 1:
            not_staged("the booking was not deleted")
        time.sleep(5), fault(folder, "kill", "A"), time.sleep(4)
        done = tidemark(folder, "retire", "A", "--heir", "C", "--yes", "--lost", "--accept", "--timeout", "60")
        rows = patiently(sites["C"], "SELECT id FROM bookings WHERE port = 'B' ORDER BY id")
        return done.returncode, rows, said(done)[-170:] if done.returncode else ""


STANDBY = '[standby]\nA = "C"\n'
control, one, two = ThreadPoolExecutor().map(after_two_losses, ["", STANDBY, STANDBY], [[1, 2], [1], [1, 2]])
if control[:2] != (0, [(2,)]):
    not_staged(f"the control gave {control}")
verdict((one[:2], two[:2]) != ((0, []), (0, [(2,)])), f"booking 1 was deleted. Alone: {one}. Beside booking 2: {two}")
