# A call that chooses its owner still got `42501` if its sale began with an UPDATE

**Found by.** An independent test of the fixes to bookings.

**How it showed.** With no fault, while a rival took the last slot.

**Cause.** [That fix](call_that_chooses_its_owner_is_denied.md) asks whether the write that stopped was the first, and the guard counted a write before it was tried.

**Fix.** Only one that has been stored counts.

**Cost.** None.

**Test.** `tests/defects/bookings/call_that_chooses_by_update_is_denied.py`.
