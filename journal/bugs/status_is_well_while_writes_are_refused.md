# `status` is well while writes are refused

Class: misleading

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** it said "All is well" while an overloaded port refused 90%.

**Cause:** it looked only at nodes, copies and streams.

**Fix:** each node reports its last 3 s of writes. A site that refused a quarter of them, and at least 20, is named with the commonest reason.

**Test:** `tests/defects/lines/status_is_well_while_writes_are_refused.py`.
