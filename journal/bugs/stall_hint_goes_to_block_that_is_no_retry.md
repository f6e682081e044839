# A block that was no retry was sent back to an older prefix

**How it showed.** After `40001` for a stalled copy, the connection wrote a row, and its next READ ONLY block did not show that
row. It came with the WARNING.

**Cause.** The fix of `block_never_reads_stalled_copy` left the hint with the node for any later block that began alike, although
the connection had gone on to other work.

**Fix.** The node notes which connection each hint came from. Once that connection has written, or begun another block, it no
longer takes those hints. Other connections still do.

**Test.** `a_block_that_a_stalled_copy_sent_back_is_retried_from_the_older_prefix` in `crates/tidemark/tests/sessions/main.rs`,
which is older than the bug and unchanged.

**Cost.** A retry that comes on the same connection, after a write or another block, fails once more.
