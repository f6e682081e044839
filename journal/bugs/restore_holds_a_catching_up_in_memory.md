# A restore holds a whole catching up in memory

Class: crash

**Found by:** the design of continuous backups, as a thing left to do.

**How it showed:** after 300 MB were saved late, `restore --check` took 331 MB, and 26 MB before.

**Cause:** a version waits until every site is complete through it, and only the last segment of a catching up says how far that is.

**Fix:** a run of more than four such segments is first read from its end. Each is complete up to the lowest position in the later ones. The same check now takes 39 MB.
The saver could not know that without reading ahead, and this way serves older backups too.

**Cost:** those segments are read twice.

**Test:** `restore_holds_a_catching_up_in_memory.py`.
