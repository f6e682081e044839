# `--backup URL` at a second run of `retire` brings rows without their ids

Class: wrong

**Found by:** a review of the manual's limits.

**How it showed:** The first run had no `--backup`. The second loaded a booking, and its repeat at the heir made another.

**Cause:** ids may be loaded only as far as the open copies go, and only a run with the URL noted how far that is.

**Fix:** every run notes it, if the cluster has a `[backup]`. A second run from another folder still warns that it loads no id.

**Test:** `late_backup_brings_rows_without_ids.py`.
