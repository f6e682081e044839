# `_version` jumped with the first change after a lost port was retired

**How it showed.** The heir's first change to a row of the lost port raised `_version` by about 2^34, where one is promised (P22).
The check `retire_lost_port` of `tests/promises` found it.

**Cause.** The version floor that cured [heir_reuses_lost_versions](heir_reuses_lost_versions.md), a worse bug, applied when a row was written.

**Fix, in part.** The jump has moved, and [P22 is still broken by it](lost_port_raises_numbers.md). The skip comes with the retirement, as it does with a restore. Stored versions never jump. SQL adds the owner's floor wherever a client sees or compares
one (`Table::version_offset`), and each change adds one. The floor rises while the rows are sealed, so no site writes them under the old one once another shows the new.
An open block that spans the rise runs its statements again, and fails if an answer has changed (`core/src/read/snapshot.rs`).

**Test.** `tests/defects/placement/version_jumps_after_lost_port.py`, beside `heir_reuses_lost_versions.py`. `retire_lost_port` wanted no skip at all, which cannot be had; `lost_port_raises_numbers.py` still does.
It now wants exactly 2^34 more for the lost port's owners, and no more for others. The simulator sees stored versions, so its model no longer admits any jump.

**Cost.** A compare-and-set on a version from before the retirement fails once, even if the row has not changed. No format changes.
