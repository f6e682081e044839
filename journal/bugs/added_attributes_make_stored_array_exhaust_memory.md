# Added attributes made a stored array exhaust memory

**Found by** an independent test of the limits on memory.

**How it showed.** With 250 new attributes, reading an array of 300,000 elements took a node far past its budget.

**Cause.** `revive` filled each element up with NULLs, outside any meter.

**Fix.** The new fields take no memory. They still count, so a statement that needs the value whole gets `54000`. See [the design](../composite-sizes.md).

**Siblings.** The change feed, replication slots, spilled and streamed answers, and the detail of a broken constraint each measure or cut such a value before they print it.

**Cost.** None for ordinary values.

**Test.** `tests/defects/guards/added_attributes_make_stored_array_exhaust_memory.py`, and `crates/value/tests/composites.rs`.
