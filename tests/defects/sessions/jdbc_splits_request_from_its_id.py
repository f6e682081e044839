"""In JDBC's simple mode, a write that is sent with its request id runs without it, so a repeat takes effect twice.

Promise: docs/request-ids.md: after 25P01 the transaction "has no effect".
Cause: the driver sends each statement as a Query of its own, without waiting. The session refuses the first with 25P01, and commits the next.
Right outcome: 25P01, and no row. The control is the same string in the default mode.
"""

from _jdbc import sender
from defaults import not_staged, verdict

with sender() as twice:
    if (control := twice("")) != (["ok", "ok"], 1):
        not_staged(f"the control gave {control}")
    found = twice("&preferQueryMode=simple")
verdict(found != (["25P01", "25P01"], 0), f"answers and rows: {found}")
