# An heir reuses the versions of changes that a lost port never sent

**Still open.**

**How it shows.** A port that is cut off changes a row, a client reads its `_version`, and the port is retired as lost. The heir's next change to
the row gets the same number, and the client's compare-and-set succeeds on a row that it has never seen.

The same happens to a row that had no copy and is entered again at the heir: it starts at version 1. That is so for every table that `--backup` does not
load, such as one that has been renamed since the backup.

**Cause.** The heir counts on from its copy, and cannot know how far the port got.

**What was tried.** Raising the table's versions by a change of the schema [cures rows from a backup](versions_repeat_after_lost_port.md), which nobody
can write until they are accepted. Rows with a complete copy can be written as soon as the port is removed, and no change of the schema is possible
before that. So the step has to be part of the removal, in the core. That has not been tried.

**Test.** `tests/defects/placement/heir_reuses_lost_versions.py`, which is expected to fail.
