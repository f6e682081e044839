"""Under autocommit, a short JDBC request is safe to repeat at first. From its sixth execution on, a repeat writes twice.

Promise: docs/request-ids.md: a transaction with an id "takes effect at most once".
Cause: the driver prepares a text at its fifth execution, and has it described if a parameter has no type. From then on it sends a Sync
before each statement that returns a column of no fixed size.
Right outcome: each of eight requests has its two rows once, wherever its id stands.
"""

from _jdbc import NAME, NAMING, WRITE, sender
from defaults import verdict

TEXT = f"{WRITE} RETURNING reference"
CASES = [
    (f"{NAME}; {WRITE}; {TEXT}", ""),
    (f"{WRITE}{NAMING}; {TEXT}", ""),
    (f"{TEXT}; {WRITE}{NAMING}", ""),
    (f"{WRITE}{NAMING}; {TEXT}", "&prepareThreshold=-1"),
    (f"described {WRITE}{NAMING}; {TEXT}", ""),
]

with sender("session") as twice:
    wrong = [(*case, found) for case in CASES if (found := twice(*case, requests=8)) != [({"ok"}, 16)] * 2]
verdict(bool(wrong), f"these requests had wrong answers or rows, at the node or behind a pool: {wrong}")
