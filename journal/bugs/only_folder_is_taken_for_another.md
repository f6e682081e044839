# `retire --backup` takes the only folder for a second one (open)

**Who found it.** An independent test of the fixes to retirements.

**How it shows.** After an earlier retirement from the same backup, and a mend of the closed rows, it refuses to load since they "may have been loaded from another folder".

**Cause.** `seems_loaded` takes a raised `version_base` for a trace of this load, but the earlier retirement has raised it.

**Why it is open.** No fix has been tried. The run that removes the site could note each table's `version_base` to compare with.

**Test.** `tests/defects/backups/only_folder_is_taken_for_another.py`, which is expected to fail.
