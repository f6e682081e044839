# `tidemark each` did not judge the triggers that a cascade fires

**Found by** an independent test of `each` and triggers.

**How it showed.** One site's part made the other's fail, and half of the rows were deleted.

**Cause.** Only the functions of the statement's own plan were looked at, and a foreign key's action has a plan of its own.

**Fix.** The plans of all the actions that the write may lead to are judged with it.

**Siblings.** Triggers on the whole statement, and the functions in a child's checks and defaults.

**Cost.** None beyond the refusal that the manual promised.

**Test.** `tests/defects/sql/each_runs_triggers_of_cascade_unjudged.py` fails without the fix.
