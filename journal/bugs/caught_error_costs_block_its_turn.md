# A caught error costs a block its turn

**Found by** an independent attempt to break the turns of large blocks.

**How it showed.** A block that catches `23505` under a savepoint lost twelve times, also at `d253b174`.

**Cause.** By reading, `conclude` in `retries.rs` takes the caught error for the block's end, so the later `40001` leaves no hint.

**Fix.** None yet.

**Cost.** None.

**Test.** `tests/defects/sessions/caught_error_costs_block_its_turn.py`, which is expected to fail.
