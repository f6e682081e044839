# Last writes leave orphans

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** an administrator deleted a parent and added a child. The last writes then added a child of the one, and deleted the parent of the other. `--accept` opened both orphans.

**Cause:** each was checked without the other, and the mending tried no foreign key.

**Fix:** nothing is accepted while a row has no parent. The mending tried only rows that were written since the gathering, and [a wider search](retire_opens_orphans.md) has replaced that.

**Test:** `last_writes_leave_orphans.py`.
