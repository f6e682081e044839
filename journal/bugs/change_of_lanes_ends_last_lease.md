# A block's third try lost if one of its tables changed lane

**How it showed.** The simulator said "with no fault, a block keeps losing" (P21) in [three seeds](../last-seeds.md) of the shelved work, which were not run again.
At `b6a58f79` it did so in seed 38 with `--mixed --unique`. The new waits for freshness of `089353c8` were suspected, wrongly: the trace shows the last try in none of them.

**Cause.** The last try got its lease, with a fence on the early rows that it would write. Before its COMMIT was judged, the site moved one of those tables to the late lane.
Such a table can be written only from its start there, which is a later tick and may need its holders' grants (`LateNeeds::of`). The COMMIT had to wait, which ends a lease, and another writer came first.

**Fix.** A fragment keeps its lane and its summary while a last try has a lease on any of its rows (`Leases::holds_terms_of`).

**Cost.** The move waits until no such lease is left. Each lasts about 300 ms at most. No format changes.

**Test.** `a_last_try_keeps_its_lease_although_its_table_is_chosen_for_the_late_lane` in `simulator/tests/promises/lanes/leases.rs`, and seed 38.
The move back to the early lane and a change of summary have no script of their own.
