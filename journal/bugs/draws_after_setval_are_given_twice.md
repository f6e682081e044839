# What a block draws after its own setval can be given to another client too

**Still open.** It breaks P89. In the runs that showed it, one of the two draws was always rolled back, so only a client that keeps such a value is harmed.

**How it shows.** With a sequence at 8, a block calls `setval('s', 8)` and draws 9. Another client draws 9 too. The block rolls back, or rolls back to a savepoint and commits.

**Cause.** After a `setval` a transaction draws from its own copy of the counter, and nothing reserves those values. The [check at COMMIT](setval_in_block_gives_values_twice.md) covers only a `setval` that commits.

**What was tried.** Nothing yet, for lack of time. The values would have to be reserved before they are shown, which in effect commits the `setval` at once.

**Test.** `tests/defects/sessions/draws_after_setval_are_given_twice.py`, which is expected to fail.
