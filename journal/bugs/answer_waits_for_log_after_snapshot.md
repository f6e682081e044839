# A committed write was answered seconds late by a node that fetched snapshots

**How it showed.** Seeds 960016094, 960034222, 960042106, 960062259 and `--carry` 960035625, at `3e967151`: a success came after up to 10 s, and past its timeout (P50).

**Cause.** An answer that waits for holders is given out when its time is up, if the node's published view has reached it. Installing a snapshot reset the note of how far that view had got.
So the answer waited for the next batch, which a node that needs another snapshot, or is cut off, may not get for long.

**Fix.** The note outlasts the replacement of the store (`note_store_replaced`).

**Cost.** None.

**Test.** `an_answer_that_waits_for_holders_does_not_also_wait_for_the_log_after_a_snapshot`, in `simulator/tests/promises/stalls.rs`.
