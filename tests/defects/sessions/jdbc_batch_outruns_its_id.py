"""Under autocommit, only the first part of a long JDBC batch has its request id, so a repeat runs the rest twice.

Promise: docs/request-ids.md: a transaction with an id "takes effect at most once".
Cause: the driver puts in a Sync after about 255 statements, and waits for their answers. The rest are other transactions.
Right outcome: each row at most once. The control is a batch of 100.
"""

from _jdbc import sender
from defaults import not_staged, verdict

with sender() as twice:
    if (control := twice("", 100)) != (["ok", "ok"], 100):
        not_staged(f"the control gave {control}")
    told, rows = twice("", 1000)
verdict(rows > 1000, f"a batch of 1,000 was answered {told}, and stored {rows} rows")
