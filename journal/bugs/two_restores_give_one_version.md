# Two restores of one backup give the same versions

Class: wrong

**Found by:** a reading of the continuous backups.

**How it showed:** A row had one `_version` and different contents in two clusters that were restored from one URL.

**Cause:** Versions were lifted by the number of clusters that had saved there, and a restored one saves nothing at first.

**Fix:** They are also lifted by the microseconds since the backup's oldest chain began. The time since 1970 would pass 2^53 after five restores in a row.

**Cost:** It goes by the operator's clock.

**Test:** `two_restores_give_one_version.py`.
