"""In JDBC's simple mode, a write that is sent with its request id runs without it, so a repeat takes effect twice.

Promise: docs/request-ids.md: a transaction with an id "takes effect at most once".
Cause: the driver sends each statement as a Query of its own, without waiting.
Right outcome: 25P01, and no row. Single calls work, also in a batch.
"""

from _jdbc import BATCH_WRITE, NAME, NAMING, SET, WRITE, sender
from defaults import verdict

CASES = [
    (f"{NAME}; {WRITE}", 0, ({"25P01"}, 0)),
    (f"{WRITE}{NAMING}; {WRITE}", 0, ({"25P01"}, 0)),
    (f"batch|{SET}|{BATCH_WRITE}", 20, ({"25P01"}, 0)),
    (WRITE + NAMING, 0, ({"ok"}, 1)),
    (f"batch of one id each|{BATCH_WRITE}{NAMING}", 20, ({"ok"}, 20)),
]

with sender("transaction") as twice:
    seen = [(form, twice(form, "&preferQueryMode=simple", size), due) for form, size, due in CASES]
wrong = [
    (form, found)
    for form, found, (answers, rows) in seen
    # A driver that is still sending may find the connection closed before it reads why, as PgBouncer closes it at once.
    if any({"25P01" if it.startswith("08") else it for it in told} != answers or count != rows for told, count in found)
]
verdict(bool(wrong), f"these requests had wrong answers or rows, at the node or behind a pool: {wrong}")
