# A subscriber stayed at a node that was cut off

**Found by.** An independent test of clients and connectors.

**How it showed.** It got nothing for 45 s, although the site went on.

**Cause.** Such a node took the login as one for reads, and libpq moves on only when a login fails.

**Fix.** It refuses a replication login with `57P03`.

**Siblings.** None found.

**Cost.** None.

**Test.** `tests/defects/consumers/subscriber_stays_at_cut_off_node.py`.
