"""Under autocommit, only the first part of a long JDBC batch has its request id, so a repeat runs the rest twice.

Promise: docs/request-ids.md: a transaction with an id "takes effect at most once".
Cause: the driver puts in a Sync after 255 statements, and waits for their answers. The rest are other transactions.
Right outcome: 25P01, and no row. A shorter batch is stored once.
"""

from _jdbc import BATCH_WRITE, NAMING, SET, WRITE, sender
from defaults import verdict

CASES = [
    (f"batch|{SET}|{BATCH_WRITE}", 254, ({"ok"}, 253)),
    (f"batch|{SET}|{BATCH_WRITE}", 1000, ({"25P01"}, 0)),
    (f"batch|{BATCH_WRITE}{NAMING}|{BATCH_WRITE}", 256, ({"25P01"}, 0)),
    (WRITE + NAMING + f"; {WRITE}" * 300, 0, ({"25P01"}, 0)),
    # Here the driver counts the rows too.
    ("described " + WRITE + NAMING + f"; {WRITE} RETURNING {', '.join(['made'] * 100)}" * 100, 0, ({"25P01"}, 0)),
]

with sender("transaction") as twice:
    wrong = [(form[:90], found) for form, size, due in CASES if (found := twice(form, size=size)) != [due] * 2]
verdict(bool(wrong), f"these requests had wrong answers or rows, at the node or behind a pool: {wrong}")
