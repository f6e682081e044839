# A node that was stopped in its first half second could not withdraw that stop

**Found by** `tests/defects/disks/one_full_disk_stops_site.py`, in the full run of the tests. It lost nothing.

**How it showed.** The site waited for one full disk, as it did before [that was fixed](one_full_disk_stops_site.md).

**Cause.** Only a folder in format 12 withdraws its stop. A new folder is made in format 11, and a thread marks it with the format in force twice a second.
A node that was stopped before that came back with a folder in format 11, and a full disk has no room for the mark. The same could happen just after `tidemark upgrade`.

**Fix.** The log's thread marks the folder before it writes a stop that names a keeper.

**Test.** That script, unchanged. It failed in 3 runs of 6 before, and in none of 6 with the fix.
