# Several roles together keep others' large statements waiting

**Open** (P8, P64). It costs time. Short statements that need under 256 KiB go on.

**How it shows.** On a budget of 256 MiB, two terminals run endless loops that hold 60 MB each, or seven run loops that only compute. Another terminal's update of 20,000 rows gets `57014`.

**Cause.** No run is stopped for another's sake. The pool sets [one role's memory](one_role_holds_statement_memory.md) apart, but not a second's. There are three places for such roles, and four spare ones.

**What was tried.** A spare place for every role cured the second way, but [took the node past its memory](many_roles_take_a_thread_each.md). Setting more roles' memory apart would do the same.

Stopping a run was then built at the leader, in two forms. A role that had no run and lacked memory or a place stopped the youngest run that had lasted long enough, but never the oldest. That one started again later.

| a run is safe for | this bug's script | an honest statement of 2.6 s, beside one hostile loop and a third role's update each second |
| --- | --- | --- |
| ever, as today | fails | commits in 2.5 s, and the update waits 1.6 s |
| 1 s | passes | is stopped again and again, and gets `57014` after 18 s |
| 1 s, doubled each time that it is stopped | fails at the third update | not run |

So the form that passes lets one hostile role do what now takes two, and it was not kept. The leader cannot tell an endless loop from an honest statement that needs another second, and a run cannot give back its memory without losing its work.
Either the newcomer waits or that work is lost.

Pausing was built too: 24 spare places, each with a thread, of which four ran at a time. A run that held under 1 MiB gave up its turn every few milliseconds. It was tried once, on a very busy machine.
Beside seven loops that only compute, all 20 updates committed. Beside 20 loops the seventeenth got `57014`, beside 30 the first, and beside two that hold memory the first, as before.
So it only raises the number of roles that it takes, and it was not kept. With no bound on the paused runs there would be [a thread for each role](many_roles_take_a_thread_each.md) again.

`ALTER ROLE ... SET statement_timeout` shortens each wait, and DROP ROLE ends it.

**Test.** `tests/defects/security/several_roles_keep_large_statements_waiting.py`, which is expected to fail.
