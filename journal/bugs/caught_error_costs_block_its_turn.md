# A caught error cost a block its turn

**Found by** an independent attempt to break the turns of large blocks.

**How it showed.** A block that catches `23505` under a savepoint lost twelve times, also at `d253b174`.

**Cause.** `Retries::conclude` took the caught error for the block's end, so the later `40001` left no hint. It did the same with a timeout or a refusal under a savepoint.

**Fix.** Such a block now leaves its hint. An error would also have ended the rehearsal before the later statements, so the calls that failed are rehearsed last.

**Cost.** Such blocks now take turns, which other writers of their rows wait for.

**Test.** `tests/defects/sessions/caught_error_costs_block_its_turn.py`.
