"""Under JDBC's autocommit, a statement that comes before the one with the id is a transaction of its own, so a repeat runs it again.

Class: wrong
Promise: docs/request-ids.md: a request with an id "is safe to send again".
Cause: the driver commits it with no sign that an id will follow. journal/cut-requests.md has why no node can tell.
Right outcome: two rows, or a refusal and none.
"""

from _jdbc import NAMING, WRITE, sender
from defaults import verdict

with sender("transaction") as twice:
    seen = twice(f"{WRITE}; {WRITE}{NAMING}", "&preferQueryMode=simple")
verdict(any(rows not in (0, 2) for _, rows in seen), f"the answers and the rows, at the node and behind a pool: {seen}")
