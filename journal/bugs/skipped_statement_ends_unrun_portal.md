# A skipped message used up a portal that had not run

**Found by** an independent test of pipelines.

**How it showed.** A portal was bound before a savepoint. Its Execute, or a write, came behind a failing statement, and after ROLLBACK TO the portal was gone.

**Cause.** Both start the portal at once, before the earlier calls have run.

**Fix.** While a portal from before the newest savepoint has yet to be executed, each Execute has the earlier calls run first, as a Close does.

**Cost.** Such a pipeline runs one statement at a time.

**Test.** `tests/defects/sessions/skipped_statement_ends_unrun_portal.py`.
