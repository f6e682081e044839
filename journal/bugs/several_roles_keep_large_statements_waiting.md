# Several roles together keep others' large statements waiting

**Still open.** It costs time. Short statements that need under 256 KiB go on.

**How it shows.** On a budget of 256 MiB, two terminals run endless loops that hold 60 MB each, or seven run loops that only compute. Another terminal's update of 20,000 rows gets `57014`.

**Cause.** No run is stopped for another's sake. The pool sets [one role's memory](one_role_holds_statement_memory.md) apart, but not a second's. There are three places for such roles, and four spare ones.

**What was tried.** A spare place for every role cured the second way, but [took the node past its memory](many_roles_take_a_thread_each.md). Setting more roles' memory apart would do the same.
What remains is to stop the oldest run when another role has waited for long. That was not built, since an honest statement of the promised size might then never finish.
`ALTER ROLE ... SET statement_timeout` shortens each wait, and DROP ROLE ends it.

**Test.** `tests/defects/security/several_roles_keep_large_statements_waiting.py`, which is expected to fail.
