"""If a group's member is lost during the first deletion that a table has had, the other can insert no row into it until it is back.

Class: promise
Promise: a write waits for no port that it does not concern.
Cause: a new row starts at version 1 unless that deletion has committed, and above it if it has. Only the lost member knows which.
Right outcome: inserts of other keys commit, as they do if the member is lost during an UPDATE.
"""

from _lost_member import inserts_after_lost_deletion
from defaults import verdict

seen = inserts_after_lost_deletion(limit=5)
verdict(not all(isinstance(it, int) for it in seen), f"inserts of other keys get {seen}")
