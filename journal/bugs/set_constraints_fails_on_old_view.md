# `SET CONSTRAINTS` fails on an old view

**Found by** an independent test of the core.

**How it showed.** At a cut-off holder or follower it gave `23503` for a parent whose insert had been answered.

**Cause.** A failure was confirmed with the leader only if its own statement could write. This one runs the checks of earlier writes.

**Fix.** In a block that has written, every error of class 23 is confirmed.

**Cost.** Such an error takes a trip to the site's leader, and gives way to a refusal in a cut.

**Test.** `tests/defects/core/set_constraints_fails_on_old_view.py`.
