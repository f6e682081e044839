"""One row of over 32 MiB among a lost port's last writes makes every `retire --backup URL` fail, so the others are lost too.

Class: loss
Promise: docs/continuous-backups.md: a copy gets the later writes from the backup. docs/limits.md allows a row of 70 MiB.
Cause: the stored row is sent as one `bytea`, and its error ends the command before the other rows are loaded.
Right outcome: the row and the small sale are at the heir. With `control`, the row has 30 MB.
"""

import sys

from _limits import patiently, said
from _lost import RETIRE, lost_after
from defaults import tidemark, verdict

SIZE = 15_000_000 if "control" in sys.argv else 32_000_000
WIDE = f"INSERT INTO sailings VALUES ('B', 9, 1, repeat('x', {SIZE}), repeat('y', {SIZE}))"

with lost_after(WIDE, "INSERT INTO bookings VALUES ('B', 1, 1)") as (folder, sites, url):
    done = [tidemark(folder, *RETIRE, "--backup", url, "--accept") for _ in range(2)][-1]
    rows = patiently(sites["A"], "SELECT id FROM bookings WHERE port = 'B'")
    wide = patiently(sites["A"], "SELECT length(rtrim(x, 'y')), length(ltrim(y, 'x')) FROM sailings WHERE port = 'B' AND n = 9")
verdict((rows, wide) != ([(1,)], [(SIZE, SIZE)]), f"the heir has {rows} and {wide}; retire says: {said(done)[-150:]}")
