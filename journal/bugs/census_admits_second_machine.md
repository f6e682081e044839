# After a census, two machines could both count as one node

**How it showed.** In a test of the consensus crate. A node's replacement joined through a census, and elected a leader with a
second node. The third had given its report and was then cut off. It elected another leader with the old machine, so either
majority could lose what the other acknowledged.

**Cause.** Only a leader gave out [seats](replaced_machine_still_votes.md), and a census has no leader. The newcomer counted before the
third node had heard that it held the seat.

**Fix.** After a census a newcomer claims its seat, and joins only when every member that the census counts has reported that claim
(`claim_seat` in `consensus/src/restart.rs`). A member takes a claim only from the incarnation that it is talking to.

**Test.** `a_process_that_joins_by_a_census_counts_only_once_the_others_know_that_it_holds_the_seat`.
`twins_that_take_turns_never_commit_different_entries` tries random pauses and restarts, in groups of three to five.

**Cost.** One more round trip within the site after a majority has restarted, for which every member must still be up.
