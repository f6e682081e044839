# A long block's turn misses its row

**Found by** an independent attempt to break the turns of large blocks.

**How it showed.** A block that updates a hot row and inserts 70 rows or more lost eight times. So did a long one that sends its UPDATE with its COMMIT.

**Cause.** A turn queues for only the first 64 rows that were written, and nothing of a long block is rehearsed.

**Fix.** None yet. The row that caused the loss could go first.

**Cost.** None.

**Test.** `tests/defects/sessions/long_block_turn_misses_its_row.py`, which is expected to fail.
