# A long block's INSERT missed what another member of the group had acknowledged

**How it showed.** The false `23503` of `block_misses_acknowledged_group_row`, in a block with over 16 KiB of statements.

**Cause.** Such a block was never refreshed, to save a replay. Nor was one that had had a turn in a queue for rows.

**Fix.** A write that fails or changes nothing is refreshed however long its block is. After a turn, an error that ends the block
is refreshed too, since no COMMIT will check it.

**Test.** `a_write_in_a_long_block_sees_what_another_member_of_its_group_has_acknowledged` in
`crates/tidemark/tests/sessions/trailing.rs`. The case of a turn was found by reading, and has no test.

**Cost.** One more replay of such a block.
