# One role's statement keeps others' large statements waiting for memory

**Still open.** It costs time. Statements that need under 256 KiB go on.

**How it shows.** On a budget of 256 MiB, a terminal's endless loop holds 60 MB. Another role's update of 5,000 rows gets `57014`. A role with no rights does the same to large reads, which get `53200`.

**Cause.** The pools for running statements have no shares. So that a large statement can always finish, the oldest may overdraw its pool, and then nothing else fits until it ends.

**Why it stays.** It was found late, and no fix was tried. A role's share must not take away the promised size of its transactions, which is more than the whole pool. The likely
cure is a small reserve that roles other than the overdrawing one may use. `ALTER ROLE ... SET statement_timeout` shortens each wait, and DROP ROLE ends it.

**Test.** `tests/defects/security/one_role_holds_statement_memory.py`, which is expected to fail.
