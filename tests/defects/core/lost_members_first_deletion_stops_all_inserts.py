"""If a group's member is lost during the first deletion that a table has had, the other can insert no row into it until it is back.

Class: promise
Promise: a write waits for no port that it does not concern.
Cause: a new row starts at version 1 unless that deletion has committed, and above it if it has. Only the lost member knows which.
Right outcome: an insert of another key commits.
"""

from _limits import patiently
from _lost_member import lost_during
from defaults import verdict

with lost_during("DELETE FROM items") as a:
    seen = patiently(a, "INSERT INTO items VALUES ('G', 100)", 5)
verdict(seen != 1, f"an insert of another key gets {seen}")
