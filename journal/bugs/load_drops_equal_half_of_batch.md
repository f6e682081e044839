# A load left out the second of two equal halves

**How it showed.** With no fault, `load` exited 0 with half of the rows missing.

**Cause.** A batch that was too large was halved, and a half's request id came from its bytes alone. The second was taken for a
repeat of the first.

**Fix.** The request id comes from the range of rows.

**Test.** `tests/defects/backups/load_drops_equal_half_of_batch.py`.

**Cost.** None known.
