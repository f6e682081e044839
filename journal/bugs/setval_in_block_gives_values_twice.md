# setval in a block made a sequence give values twice

**How it showed.** Others drew from the committed counter while the block was open. Its COMMIT then put the counter back below
their values.

**Cause.** No answer of the block depended on the counter, so the replay found nothing changed.

**Fix.** The call keeps the counter that its `setval` replaced. If at the replay others have moved it, and as far as the value
that is set, the block gets `40001`.

**Test.** `a_block_does_not_set_a_sequence_below_what_others_have_drawn_since` in `crates/tidemark/tests/sessions/sequences.rs`.

**Cost.** Such a block must be retried. A `setval` to below this site's counter still goes back, as asked, and a busy node's stock
can put that counter well above the values in use. The same check covers a RESTART that is further on.
