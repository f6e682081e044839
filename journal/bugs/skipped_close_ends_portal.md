# A Close behind an error was not skipped

**Found by** an independent test of bookings.

**How it showed.** After an error in a pipeline and a ROLLBACK TO, a portal was gone although its Close had got no reply.

**Cause.** The portal was removed at once, while the statement before it had yet to run.

**Fix.** Before it closes a portal that is older than some savepoint, the session runs the earlier calls. No other portal outlasts an error.

**Siblings.** `CLOSE ALL`, a Close behind a RELEASE, and a ROLLBACK TO an outer savepoint, which closes cursors too.

**Cost.** Such a pipeline runs in two parts.

**Test.** The script of this name, and `skipped_rollback_ends_portal`.
