# An advisory lock outlasts its site's turn to give them

**Open.**

**How it showed.** A session held an exclusive lock at A. `apply` set `admin_sites = ["B"]`, and a session at B then got the same lock. The first could still write.

**Cause.** Under the scope `'all'`, one site gives the locks, and the settings say which. A lock is a row of that site, and nothing hands the rows over.

**Why it is not fixed.** The old site could void its locks when it sees the new settings, but the new site may have seen them first. The new one must give none until the old one has
voided its own, which takes a step in the change of placement. A site that never changes would not do either: once it is no admin site, no migration tool can both lock and migrate.

**Test.** `tests/defects/sessions/advisory_lock_outlasts_its_keeper.py`, which is expected to fail.
