# `_version` jumps after a lost port is retired

**Still open.** No compare-and-set wins wrongly. A client that adds one to a version, instead of reading it, has its next one refused.

**How it shows.** The heir's first change to a row of the lost port raises `_version` by about 2^34, where one is promised (P22).
The check `retire_lost_port` of `tests/promises` found it, and fails for it.

**Cause.** The version floor that cured [heir_reuses_lost_versions](heir_reuses_lost_versions.md), a worse bug, applies when a row is written.

**What was tried.** No fix. The lost numbers must be skipped at some point. If reads applied the floor too, the skip would come with the
retirement, as it does with a restore, and each change would add one.

**Test.** `tests/defects/placement/version_jumps_after_lost_port.py`, which is expected to fail.
