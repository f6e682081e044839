# A rewrite and an insert erased an archive's rows

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** With deletes not published, they went as a `TRUNCATE` and inserts, so the consumer lost the rows that the source had deleted earlier.

**Cause.** `Renewal::sending` fell back on a reload where it could not send a delete and an insert.

**Fix.** The insert gets `55000`, as the manual says. Changed values still go as a reload where updates are not published.

**Cost.** That refusal. The insert can be made in a later transaction.

**Test.** `tests/defects/consumers/rewrite_truncates_archive.py`.
