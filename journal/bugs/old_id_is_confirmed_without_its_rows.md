# An old request id is confirmed without its rows

Class: wrong

**Found by:** a reading of [the fix for newer ids](ids_outlive_abandoned_backup.md).

**How it showed:** `retire --backup` loaded no rows, and was finished without the backup. A repeat got its first answer.

**Cause:** an id from format 10, or one that a backup has brought once already, does not say where it wrote.

**Fix:** `retire` gives it a provenance that names all that its site could write and that had no copy, and takes that away once those rows are loaded. The heir holds to such a doubt also where there are no cuts.
An empty record would have been simpler, but gives `55T07` while the rows may yet come.

**Cost:** if any of those rows are left out, every such id gets `55T07`, whatever it wrote. In format 10 so does each if the heir turns out to have been filled by a handover, and the cluster accepts unasked.
The field is written in format 10 too, where the last release skips it.

**Left:** a node of format 10 confirmed them all the same, so `retire` now [refuses a cluster in that format](../leaving-format-10.md). Such an id is taken to be covered by every copy, as it has no position.

**Test:** `tests/defects/backups/old_id_is_confirmed_without_its_rows.py`.
