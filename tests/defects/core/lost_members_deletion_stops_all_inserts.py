"""If a group's member is lost while it deletes one row, the other member can insert no row at all into that table until it is back.

Class: promise
Promise: a write waits for no port that it does not concern. Before 46995230 only the one row was blocked.
Cause: the deletion's fence covers `deletions_key`, which every insert reads (run/mod.rs, run/numbering.rs).
Right outcome: an insert of another key commits, above the version that the deletion may have taken.
"""

from _limits import patiently
from _lost_member import lost_during
from defaults import verdict

BEFORE = ["DELETE FROM items WHERE o = 'G' AND k = 0", *["UPDATE items SET v = v + 1 WHERE o = 'G'"] * 3]

with lost_during("DELETE FROM items", *BEFORE) as a:
    seen = patiently(a, "INSERT INTO items VALUES ('G', 100) RETURNING _version")
verdict(not isinstance(seen, list) or seen[0][0] <= 5, f"the new row's version, which must be above 5: {seen}")
