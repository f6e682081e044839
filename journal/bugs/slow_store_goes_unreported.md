# A slow store goes unreported

**Found by** an independent test of the operator's tools.

**How it showed.** With a store that took 100 KB a second, a write was unsaved after 90 s, and `status` said "All is well".

**Cause.** The backup's status changed only at the end of a step, and a slow step has no error.

**Fix.** The node reports an error once the first unfinished step is 30 s overdue. That counts from the start of the step before, so it does not clear between two
slow steps. `saved_through` would need the operator's clock and `every`, and is missing until a first step ends.

**Cost.** None.

**Test.** `tests/defects/backups/slow_store_goes_unreported.py`.
