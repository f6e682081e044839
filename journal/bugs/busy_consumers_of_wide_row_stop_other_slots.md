# Consumers that had stopped reading a wide row stopped every other slot

**Found by** an independent test of [the fix for wide rows](consumers_of_wide_rows_pass_memory_budget.md). It came with that, and was never released.

**How it showed.** Four consumers stopped reading in a row of 30 MB, and went on reporting, as a connector does whose sink is down. A prompt one got nothing.

**Cause.** Each kept its share of the consumers' pool for as long as it was heard from.

**Fix.** A consumer that holds more than the least share, and reads nothing for 20 s, loses its connection if another is waiting for room. Its slot keeps its place.

**Cost.** A prompt consumer can wait 20 s for each two stalled ones ahead of it.

**Test.** `tests/defects/consumers/busy_consumers_of_wide_row_stop_other_slots.py`.
