# Under `each`, a condition on the clock picked the owner

**Found by** an independent test of the clients.

**How it showed.** An INSERT of 100 ids stored 108 rows with 77 of them.

**Cause.** Each site may filter by its own clock, since a filter changes no value. An outer join's condition does, and so does the order of a DISTINCT ON or a window.

**Fix.** Those must be the same at all sites, and so must the conditions of a join that has no table.

**Cost.** `0A000` for these, even if they pick another column than the owner.

**Test.** `tests/defects/tools/each_picks_owner_by_clock_in_condition.py`.
