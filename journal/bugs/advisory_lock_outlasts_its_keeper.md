# An advisory lock outlasted its site's turn to give them

**How it showed.** A session held an exclusive lock at A. `apply` set `admin_sites = ["B"]`, and a session at B then got the same lock. The first could still write.

**Cause.** Under the scope `'all'`, one site gives the locks, and the settings say which. A lock is a row of that site, and nothing hands the rows over.

**Fix.** The row says that its site had that role, and is void once it has not, as if its term had run out. A site gives the role up at the stage `fence`, and takes it at `switch`,
which no site reaches before all are at the fence. A site that never changes would not do: once it is no admin site, no migration tool could both lock and migrate.

**Test.** `tests/defects/sessions/advisory_lock_outlasts_its_keeper.py`.
