# A migration that mended a group's rows was told that they broke its constraint

**How it showed.** `UPDATE t SET x = 0 WHERE x IS NULL; ALTER TABLE t ALTER x SET NOT NULL`, in one transaction, got `23502` if the rows were a group's. With a CHECK it got `23514`.

**Cause.** An owner's verdict is on its rows as they were before the transaction. So the statement scans the owners that it has written, and ignores their verdicts.
It left groups out of that, since another member could once go on writing under the older schema.

**Fix.** Groups are no longer left out. [The catalog is fenced](../fencing-the-schema.md) at every site, so another member's write is either before the scan or finds the constraint.

**Test.** `tests/defects/schema/mended_group_rows_fail_constraint.py`, which said DEFECT before the fix. It also has the other member insert NULLs throughout.

**Cost.** While such a change is undecided, it holds all of the group's rows in that table, as it does a site's.
