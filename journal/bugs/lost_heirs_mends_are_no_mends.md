# A lost heir's mends are not taken for mends

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** an administrator sold a slot again at the heir, which was then lost. The first port's own sale was left out, and its request was confirmed.

**Cause:** `tidemark.restore_writes` knew a mend by a writer that is still in the placement.

**Fix:** the sites of later gatherings count too.

**Cost:** none.

**Test:** `tests/defects/backups/lost_heirs_mends_are_no_mends.py`.
