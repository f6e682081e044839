# A block's second query missed its node's forwarded write

**Found by** an independent test of bookings.

**How it showed.** After `SELECT 1`, a block found no row in a report copy that another connection to its node had just saved.

**Cause.** The node's last forwarded write counted only for a first query. It was also compared with the connection's last position, which by then was later than the one that the snapshot went by.

**Fix.** It counts for every query, and is compared with the snapshot's own bound.

**Siblings.** None found.

**Cost.** The block runs again at a later position, and gets `40001` if that changes an earlier answer.

**Test.** The script of this name.
