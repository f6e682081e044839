# A forwarded block that had lost was denied

**Found by** an independent test of bookings.

**How it showed.** Its call had sold the last slot, and at COMMIT would have joined another port's waiting list. It got `42501`, which no client retries.

**Cause.** The owner cannot tell a call that has changed course from one that was answered for the client's own site, and took both for the second.

**Fix.** Its report names the call. The session knows which calls have been answered for that owner, and gives `40001` for those.

**Siblings.** A call that now reads rows which the owner lacks. Rows that have changed hands still give `55T02`.

**Cost.** None.

**Test.** The script of this name.
