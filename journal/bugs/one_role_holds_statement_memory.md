# One role's statement keeps others' large statements waiting for memory

**Still open.** It costs time. Statements that need under 256 KiB go on.

**How it shows.** On a budget of 256 MiB, a terminal's endless loop holds 60 MB. Another role's update of 5,000 rows gets `57014`. A role with no rights does the same to large reads, which get `53200`.

**Cause.** The pools for running statements have no shares. So that a large statement can always finish, the oldest may overdraw its pool, and then nothing else fits until it ends.

**What was tried.** A reserve: a long write knew its role, and was granted memory while all roles but the largest other holder had no more than half the pool. With it the script's update of
20,000 rows committed ten times in ten. But one of 100,000 rows, the promised size, still got `57014`, and reads were not helped, since a `ReadRequest` names no role. It would have made
the script pass and left the bug, so it was dropped.

**Why it stays.** A role's share must not take away the promised size of its transactions, which is more than the whole pool, and two overdrafts at once would break the budget. A cure probably has to
stop the statement that overdraws, once another role has waited for long. `ALTER ROLE ... SET statement_timeout` shortens each wait, and DROP ROLE ends it.

**Test.** `tests/defects/security/one_role_holds_statement_memory.py`, which is expected to fail.
