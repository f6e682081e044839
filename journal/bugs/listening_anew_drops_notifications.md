# `UNLISTEN *; LISTEN` in one transaction dropped notifications

**Found by** an independent test of notifications.

**How it showed.** A listener that renewed its channels so missed some of 300, with no error.

**Cause.** The changes were applied one by one, so the LISTEN began at the site's present.

**Fix.** A channel that the session has both before and after the commit keeps its place.

**Siblings.** `UNLISTEN name` in place of the star.

**Cost.** None.

**Test.** `tests/defects/consumers/listening_anew_drops_notifications.py` fails without the fix.
