# Last writes leave orphans

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** an administrator deleted a parent and added a child. The last writes then added a child of the one, and deleted the parent of the other. `--accept` opened both orphans.

**Cause:** each was checked without the other, and the mending tried no foreign key.

**Fix:** the mending looks for the parent of each row of a continued copy that has been written since the gathering. Nothing is accepted while one has none.

**Cost:** a lookup for each such row and key.

**Left:** by reading, a key is not tried if its parents may be in a copy that the heir has yet to get. Nor is a row that is as it was gathered, although its parent may have been lost with an older copy.

**Test:** `last_writes_leave_orphans.py`.
