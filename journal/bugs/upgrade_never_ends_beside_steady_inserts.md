# `upgrade` followed the writers of a table for ever

**Found by** an independent test of the operator's tools.

**How it showed.** With an enum in the table and an index on the time, 200 sales a second kept it from ending.

**Cause.** It left a table or an index only after a scan that found nothing, and each step found the rows that had come since the last.

**Fix.** A page that is not full is the last.

**Siblings.** The mending of a lost port's rows takes the same steps.

**Cost.** None. Rows that are written meanwhile are sound.

**Test.** `tests/defects/recovery/upgrade_never_ends_beside_steady_inserts.py`.
