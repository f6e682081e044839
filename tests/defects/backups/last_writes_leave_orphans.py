"""`retire --backup URL --accept` loads a lost port's last writes on top of a mend, and opens orphans under a valid foreign key.

Class: wrong
Promise: docs/tables.md: a key that includes the owner column always works. O35.
Cause: `tidemark.restore_writes` checks no foreign key, and the mending tries only UNIQUE, NOT NULL and CHECK.
Right outcome: nothing is accepted until the orphans have parents. With `control`, the first run has --backup.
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
    first = tidemark(folder, *RETIRE, "--backup", url, "--accept")
    orphans, named = patiently(sites["A"], ORPHANS), first.stderr.count("has no parent")
    patiently(sites["A"], UNACCEPTED + "INSERT INTO sailings VALUES ('B', 1), ('B', 2) ON CONFLICT DO NOTHING")
    must(folder, *RETIRE, "--backup", url, "--accept")
verdict(
    named != len(orphans) or bool(first.returncode) != bool(orphans),
    f"mends got {mends}; of the orphans {orphans}, {named} are named",
)
