# `retire` opens orphans

Class: wrong

**Found by:** a reading of [the fix for last writes](last_writes_leave_orphans.md).

**How it showed:** a lost port's parents came from a backup, and their children from a whole copy or a survivor. `--accept` opened them under valid keys.

**Cause:** only rows that were written since the gathering were tried, and only against parents that their site held.

**Fix:** before it accepts, the command reads the children of every valid key that has an incomplete side, and asks the parents' writers for them (`retire/orphans.rs`). That replaces the check in the mending,
which could see neither whole rows nor another site's. A survivor that held the parents is skipped, since all that it has read is kept. Incomplete rows have no usable index, so parents that are not
found by their primary key are read once and hashed.

**Cost:** `--accept` reads those children, and is refused until the orphans are mended or their key is dropped.

**Test:** `tests/defects/backups/retire_opens_orphans.py`.
