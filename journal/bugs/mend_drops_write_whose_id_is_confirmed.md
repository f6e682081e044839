# A mend drops a write whose request is confirmed

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** an administrator changed another column of a row before the last writes were loaded. The sale in that row was left out, but its repeat was confirmed, and the slot was sold again.

**Cause:** only the rows of a dropped table left ids in doubt.

**Fix:** `tidemark.restore_writes` says which rows it has left. Every transaction that wrote one of those, or a row of a dropped table, stays in doubt, and no other does.
Such a batch is not noted as done, so a later run hears of them too.

**Cost:** none.

**Test:** `mend_drops_write_whose_id_is_confirmed.py`.
