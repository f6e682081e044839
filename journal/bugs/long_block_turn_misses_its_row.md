# A long block's turn missed its row

**Found by** an independent attempt to break the turns of large blocks.

**How it showed.** A block that updates a hot row and inserts 70 rows or more lost eight times. So did a long one that sends its UPDATE with its COMMIT.

**Cause.** A turn queued for the 64 lowest keys that were written, and nothing of a long block was rehearsed.

**Fix.** The rows that changed under the lost statement come first, and then those that the block has locked, or both shown and written (`Transaction::rows_for_retry`). The leader keeps the first 64, where it kept the lowest.
The statements before the first long one are rehearsed.

**Cost.** A long block may queue for, and fence, up to 16 rows of each lost try that it only reads.

**Test.** `tests/defects/sessions/long_block_turn_misses_its_row.py`.
