# A lost heir takes the last writes along

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** C was lost just after it had loaded the last writes of B. The next run said that it had loaded them, sent nothing, and confirmed their request.

**Cause:** a batch was noted as done without its site.

**Fix:** it is noted with its site. One that went to a lost heir counts only if that heir's backup has its request id, [as with rows](lost_heir_keeps_out_rest_of_table.md).
Sending all again would bring back what an administrator had deleted since.

**Cost:** none.

**Test:** `tests/defects/backups/lost_heir_takes_last_writes_along.py`.
