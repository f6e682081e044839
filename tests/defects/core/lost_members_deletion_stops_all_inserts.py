"""If a group's member is lost while it deletes one row, the other member can insert no row at all into that table until it is back.

Class: promise
Promise: a write waits for no port that it does not concern. Before 46995230 only the one row was blocked.
Cause: the deletion's fence covers `deletions_key`, which every insert reads (run/mod.rs, run/numbering.rs).
Right outcome: inserts of other keys commit, above the version that the deletion may have taken.
"""

from _lost_member import inserts_after_lost_deletion
from defaults import verdict

BEFORE = ["DELETE FROM items WHERE o = 'G' AND k = 0", *["UPDATE items SET v = v + 1 WHERE o = 'G'"] * 3]

seen = inserts_after_lost_deletion(*BEFORE)
verdict(not all(isinstance(it, int) and it > 5 for it in seen), f"the new rows' versions, which must be above 5: {seen}")
