"""`retire --backup URL --accept` loads a lost port's last writes on top of a mend, and opens orphans under a valid foreign key.

Class: wrong
Promise: docs/tables.md: a key that includes the owner column always works. O35.
Cause: `tidemark.restore_writes` checks no foreign key, and the mending tries only UNIQUE, NOT NULL and CHECK.
Right outcome: nothing is accepted, or the key is NOT VALID. With `control`, the first run has --backup.
"""

import sys

from _limits import must, patiently
from _lost import RETIRE, UNACCEPTED, lost_after
from defaults import tidemark, verdict

ORPHANS = "SELECT id FROM bookings WHERE port = 'B' AND n NOT IN (SELECT n FROM sailings WHERE port = 'B')"
BOOK, CANCEL = "INSERT INTO bookings VALUES ('B', {0}, {0})", "DELETE FROM sailings WHERE port = 'B' AND n = {}"

with lost_after(BOOK.format(1), CANCEL.format(2)) as (folder, sites, url):
    must(folder, *RETIRE, *["--backup", url] * ("control" in sys.argv))
    mends = [patiently(sites["A"], UNACCEPTED + it) for it in (CANCEL.format(1), BOOK.format(2))]
    code = tidemark(folder, *RETIRE, "--backup", url, "--accept").returncode
    orphans = patiently(sites["A"], ORPHANS)
    valid = patiently(sites["A"], "SELECT convalidated FROM pg_constraint WHERE contype = 'f'")
verdict(code == 0 and orphans != [] and valid == [(True,)], f"mends got {mends}, retire {code}; orphans {orphans}, valid {valid}")
