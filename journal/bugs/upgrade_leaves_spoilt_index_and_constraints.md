# The upgrade left indexes and constraints that earlier bugs had spoilt

**Found by.** A review of the fixes to types and rewrites.

**How it showed.** An index that d35c3701 had spoilt went on showing a deleted row. Nothing named the rows that broke a valid constraint.

**Cause.** The fixes stop new harm, and `tidemark upgrade` only changed the format.

**Fix.** Before it asks for format 13, the command has each site go through its suspect tables with the steps that mend incomplete rows (`sql/src/mending.rs`).
Those add the entries that rows lack, remove the others, and try the constraints. Foreign keys on generated columns are tried too.
It comes before the format, so a run that is cut short needs no record: the next does it again. It writes only ordinary entries, which format 12 has.

Rows that break a constraint are listed, and do not stop the upgrade. Only their owner can say which is right.

**Left.** A site in `--without` is not mended. A CHECK that uses the clock, the time zone, a setting or a user's function is not tried, since a row may rightly break it by now.
Nor is a table whose only tie to a type is a cast in a CHECK, or a parent that the child's site does not hold. Values that were stored wrongly cannot be found.

**Cost.** The command needs the client ports, and reads those tables and their indexes once, 1,024 rows at a step.

**Test.** `tests/defects/sql/upgrade_leaves_spoilt_index_and_constraints.py`, on folders that d35c3701 wrote.
