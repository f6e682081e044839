# Many holders of advisory locks made every try for a lock slow

**Found by** an independent test of the store at its limits.

**How it showed.** Beside 1,600 holders, alive or dead, a try for a free lock took seconds. It now takes what it does beside none: 16 ms at the 90th percentile of 150 workers.

**Cause.** Each try scanned every holder's row and lease, and the deletions of all earlier ones.

**Fix.** From format 13 each lock has [a list of its holders](../lists-of-holders.md), which is read by key.

**Siblings.** `LOCK TABLE`, temporary tables and the search for a deadlock go by the same lists. A dead holder that was in nobody's way was deleted only by a try that
had to wait, so perhaps never. Now the nodes sweep it away after 25 minutes.

**Cost.** One more row is written for each lock that is taken or released, or up to three for a shared one. Until `tidemark upgrade`, tries scan as before. A living holder still renews its lease every 2 s.

**Test.** The script of this name, and `sql/tests/engine/locks.rs`, which compares every answer with a model across an upgrade, and counts the rows that are read.
