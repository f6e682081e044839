# A committed compare-and-set was told that it had lost, when repeated at another port

**Found by** an independent test of the core.

**How it showed.** With no fault, `UPDATE ... WHERE _version = 1` committed at its owner. Its repeat under the same id, at another port or another member of the group, got `UPDATE 0`.

**Cause.** A compare-and-set that finds a later version answers without reading the row, so that it waits for no other site. But a repeat looks for its first try only among the owners that it has read, and the later version was the first try's own.

**Fix.** A run notes the fragments in which it has seen such a version. They count wherever a repeat looks for its id, and need no confirming.

**Siblings.** In one piece and as a block, forwarded and in a group. The other looks that count as no read are of a site's own counters and claims, or follow a read of the same row.

**Cost.** Under a request id, a lost compare-and-set on rows that the port may forward asks their owner, as a sell-out does.

**Test.** `tests/defects/bookings/repeat_of_compare_and_set_is_told_it_lost.py`.
