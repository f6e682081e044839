# A block with a `LOCK TABLE`, a claim or many locks lost every try to others' row locks

**Found by** an independent test of the fixes to slots and locks.

**How it showed.** Beside sessions that only locked one row, such a block got `40001` fifteen times. d35c3701 committed it at the first try.

**Cause.** [Our rule of one winner](../ended-locks.md) made a lock something that a block can lose. The session did not count that as a lost block, so the retry asked for no lease. And a lease kept lockers only from the rows that had a place in a line.

**Fix.** A lost lock or claim leaves the same hint for the retry as a changed answer. A retry's lease holds up lockers of all that it has read, as it does writers. A rehearsal does not show a table's lock, so the leader remembers for 5 s the tables whose lock has lost, and a retry's lease holds up their lockers too.

**Siblings.** A forwarded block gets no lease, whatever it loses to.

**Cost.** Lockers wait for a few more leases. The block needs a second or third try, where it needed one.

**Test.** `tests/defects/bookings/block_loses_to_row_lockers_for_ever.py`.
