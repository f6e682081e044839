# A Close behind an error was not skipped

**Found by** an independent test of bookings.

**How it showed.** After an error in a pipeline and a ROLLBACK TO, a portal was gone although its Close had got no reply.

**Cause.** The portal was removed at once, while the statement before it had yet to run.

**Fix.** Before it closes a portal that is older than the innermost savepoint, the session runs the earlier calls. No other portal outlasts an error.

**Siblings.** `CLOSE ALL` does the same.

**Cost.** Such a pipeline runs in two parts.

**Test.** The script of this name.
