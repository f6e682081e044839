# `check` passed beside a change feed that differed

**How it showed.** A row was written twice, and its first value was then changed in a holder's memory. That holder's feed gave the wrong value, and `check` passed (P29, P72).

**Cause.** [Comparing](../comparing-copies.md) digested rows as of one position, and no record of the feed.

**Fix.** After a fragment's rows, the walk compares its feed (`core/src/compare/walk.rs`). A digest is of the changes after one `seq`, read as a client reads them,
since equal feeds need not have equal pages. A node that has trimmed them says where its feed begins. The others are compared without it, and the next range begins
no later than there. The walk also visits tables that have a feed and no rows. A finding has the same consequences as for rows: an outvoted member is rebuilt, and a
holder that differs from its owner is reported until it is released.

**What is left.** As with rows, a wrong feed answers until it is compared, and a whole site that differs from another goes on answering, since either may be right.
Changes that the owner no longer has are compared only among each holder's own nodes.

**Test.** `tests/defects/disks/check_misses_wrong_feed.py`. The simulator's seeds that compare in the background now do so for feeds too, and any false alarm fails them.

**Cost.** A pass also reads the feeds, up to a gibibyte at each site, and takes at least one more round for each table and owner. The protocol has one more field and
two more answers. A node of an earlier release counts as not compared.
