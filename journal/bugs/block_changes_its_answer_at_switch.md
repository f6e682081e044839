# A block changed its answer when the placement changed

**How it showed.** One read-only block counted a table twice, got two answers, and committed. `apply` had added or dropped a copy in between.

**Cause.** A snapshot kept its position, but each statement took the table's owners from the newest placement.

**Fix.** A snapshot remembers its plan. If the site has gained or lost a copy since, the block is replayed, and gets `40001` if an answer differs. A snapshot at a position that the client named cannot be replayed, and is refused as expired.

**Test.** `a_block_does_not_change_its_answer_when_its_site_gains_or_loses_a_copy` in `crates/tidemark/tests/sessions/placed_tables.rs`.

**Cost.** One replay of each open block at such a site. A transaction under `tidemark.at` that is open there at the switch fails, whichever tables it reads.
