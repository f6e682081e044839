# A pruned backup drops the last deletions

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** B was cut off for longer than `keep`, and changed a booking's key. The heir had both rows, and confirmed the request.

**Cause:** with no base from before the cut, the last writes began with a later one, which has no deletions. A gap in the backup does the same.

**Fix:** the extraction then keeps all the keys of that base. `retire` lists the copy's keys, and deletes each row that the port had had by then and did not save.
A base does not show which transactions wrote a row, so the requests before it stay in doubt.

**Cost:** the command holds that base's keys in memory, and the copies need `--accept`.

**Test:** `pruned_backup_drops_last_deletions.py`, which removes the older bases itself in place of waiting for that.
