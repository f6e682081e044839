# A block's own stock gets its draw after a setval refused

**Still open.** It came with the fix for [values given twice](draws_after_setval_are_given_twice.md). It is a refusal, and has no effect.

**How it shows.** A lone client inserts 40 rows in a block, sets the sequence to the highest id, and inserts again. That gets `40001`, and a retry mostly does too.
Of 30 Django tests that did so with `loaddata`, 27 failed; before that fix none did. Tests with `fixtures` on their class, or that call `loaddata` first, all passed.
Such a block could get `40001` at its COMMIT before, but a test rolls back.

**Cause.** The block's draws fill a stock, which moves the counter past its snapshot. The `setval` does not see that stock, so it does not end it.
When the next value is to be set aside, the counter has passed it, and nobody can tell whether another client has drawn it from the stock.

**What was tried.** Nothing yet, for lack of time. Dropping the check would give values twice. A `setval` after the block's own draws could end the stocks
before it is answered, and compare later with the counter that it found then.

**Test.** `tests/defects/sessions/draw_after_setval_is_refused_by_own_stock.py`, which is expected to fail. It is marked `race`, since it passes if the block's snapshot is from after the stock was filled.
