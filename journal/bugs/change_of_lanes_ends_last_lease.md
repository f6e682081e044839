# A block's third try loses if one of its tables changes lane

It is open. Its expected failure in `tests/defects` runs [one of its seeds](../last-seeds.md). It breaks P21, at the cost of one more `40001`.

**How it showed.** "With no fault, a block keeps losing", in three seeds.

**Cause.** The last try got its lease, with a fence on the early rows that it would write. Before its COMMIT came, the site moved one of those tables to the late lane.
Such a table can be written only from its start there, which is a later tick and may need its holders' grants (`LateNeeds::of`). The COMMIT had to wait, which ends a lease, and another writer came first.

**A possible fix, not tried.** Put off the move of a fragment while a last try's lease has a fence on it.
