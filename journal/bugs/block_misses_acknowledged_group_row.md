# A block's INSERT missed what another member of the group had acknowledged

**How it showed.** A false `23503` or `23505`, or `ON CONFLICT DO NOTHING` that stored nothing, on every try and with no fault.

**Cause.** The snapshot was refreshed only after a run without an error, and `INSERT 0 0` and DO counted as answers that no row
could change.

**Fix.** Errors refresh too, and only a count above zero is taken for blind. A write that has failed or changed nothing always
waits for the refresh, and is refused if that does not come. A refresh that then needs values of a sequence now replays the block,
so that it keeps the writes under savepoints.

**Test.** `a_write_in_a_block_sees_what_another_member_of_its_group_has_acknowledged` in
`crates/tidemark/tests/sessions/trailing.rs`. `a_refresh_that_needs_a_value_keeps_the_writes_under_a_savepoint`, beside it, shows the last sentence of the fix.

**Cost.** Such a statement waits about one link, and gets `55T02` at a site that is over 2 s behind. For long blocks, see
`long_block_misses_acknowledged_group_row`.
