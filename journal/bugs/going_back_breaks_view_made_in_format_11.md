# A view that was made before `upgrade` could not be read after going back

**Found by.** An independent test of upgrades.

**How it showed.** In format 11, d35c3701 stored views with named arguments in FROM or the database's name, which 9dc97aed cannot read.

**Cause.** Those two forms had no gate, and a view is stored as its text.

**Fix.** This release does not work in format 11, so nobody goes back to 9dc97aed from it. It adds no syntax to that of d35c3701.

**Cost.** None.

**Test.** `tests/upgrade/going_back.py` makes those views and every other kind of object with this release in format 12, and then reads, writes and backs them up with d35c3701. It needs that program, so it is not in CI.
