# A true `seq` is refused

**Found by** an independent test of the core.

**How it showed.** A `seq` that had just been shown got `40001` in a READ ONLY block, `55T04` in a block at a cut-off holder, and `55T02` in a query that also read a lost port.

**Cause.** [An earlier fix](feed_by_seq_skips_changes_of_new_history.md) made the whole transaction catch up, to half a second after the transaction's start. That moved a
block's snapshot, depended on every copy that it read, and proved nothing in a block that was older than that.

**Fix.** A second run looks at only that feed, at the node's newest position. If it has the number, the answer is no rows at once. Otherwise the statement
waits until that run is half a second past the statement's start. The snapshot stays where it is.

**Cost.** A cut-off node still gives `55T02` for a number that it has not seen. With no rows, a false one could be passed in silence later.

**Test.** `tests/defects/core/true_seq_is_called_another_history.py`.

**Since then** [a `seq` is refused](feed_by_seq_misses_what_takes_no_number.md), so that wait and its script are gone.
