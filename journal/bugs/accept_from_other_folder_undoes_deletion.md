# Accepting from another folder undoes a deletion

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** an administrator deleted a loaded row. `retire --backup --accept` from a copy of the operator's folder loaded it again, and opened it.

**Cause:** only the first folder's progress file says what has been loaded.

**Fix:** a folder that has not begun the load is refused if a table's versions have risen since the backup and the heir has written those rows (`retire/other_folders.rs`). The message gives three ways on.
Request ids that every folder works out alike would let it succeed. But they expire after a day, and would silently skip a load that the operator repeats on purpose.

**Cost:** that refusal. It is needless if the backup is another cluster's or has served for another port, and an administrator wrote such rows before the first load.

**Test:** `tests/defects/backups/accept_from_other_folder_undoes_deletion.py`.
