# Nothing can be restored between a removal and the next bases

Class: loss

**Found by:** a review of the manual's limits.

**How it showed:** Two ports handed over. Without the bases that followed, `restore` offered only a point before the first removal.

**Cause:** a removed site's rows were looked for only in its heir's base.

**Fix:** until every base is newer than the removal, the removed site's own chain is read too. Its last segment says whether it had handed over, and so is whole. Otherwise the restore needs `--without`.

That alone failed the test: a port is removed and stopped within a second of its handover, before it saves again. So an idle node now saves once more before it exits.

The first run of `saved_positions.py` then found a position that was called saved and was refused: the port had exited, but by the others' segments it still
counted for another 0.4 s. A site whose last segment is whole now does for every later position.

**Cost:** that exit waits for the store, for 3 s at most.

**Test:** `no_restore_just_after_removal.py`.
