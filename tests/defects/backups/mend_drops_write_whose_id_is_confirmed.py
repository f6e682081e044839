"""An administrator mends another column of a row. The lost port's sale in that row is left out, but its repeat is confirmed.

Class: wrong
Promise: docs/request-ids.md: only if all its writes were kept does a repeat get the first answer.
Cause: `continue_copies` leaves ids in doubt for stranded rows, but not for those that a mend has displaced.
Right outcome: the repeat gets 55T07, or runs, and that of another row its first answer. With `control`, another row is mended.
"""

import sys

from _limits import must, patiently
from _lost import RETIRE, UNACCEPTED, lost_after
from defaults import verdict

SELL = (
    "SET tidemark.request_id = '{}'; UPDATE sailings SET free = free - 1 WHERE port = 'B' AND n = 1 AND free > 0 RETURNING 'sold'"
)
OTHER = "SET tidemark.request_id = 'other'; UPDATE sailings SET free = 0 WHERE port = 'B' AND n = 3 RETURNING n"

with lost_after(SELL.format("first"), OTHER) as (folder, sites, url):
    must(folder, *RETIRE)
    patiently(sites["A"], UNACCEPTED + f"UPDATE sailings SET x = 'seen' WHERE port = 'B' AND n = {1 + ('control' in sys.argv)}")
    must(folder, *RETIRE, "--backup", url, "--accept")
    answers = [patiently(sites["A"], SELL.format(it)) for it in ("first", "second")]
    other = patiently(sites["A"], OTHER)
is_sold_twice = answers[0] in ([("sold",)], "55T05") and answers[1] == [("sold",)]
verdict(is_sold_twice or other != [(3,)], f"for one slot, the repeat and a new sale get {answers}; another repeat gets {other}")
