# A candidate counted the vote of a lost disk whose successor it had met

**How it showed.** In a group of five that was driven by hand, in a review of [an earlier fix](leader_counts_lost_disk_after_census.md). A member voted and lost its disk. It and two other restarted members met the candidate,
and claimed their seats at the fifth member, which only then voted. The candidate won with that vote and the old one, wrote an entry to the fifth member, and lost its own disk.
The three went on from the fifth member's old report and elected a second leader in the same term. The fifth member then applied another entry than that leader, at the same term and index.

**Cause.** A candidate gave up only if it learned of a new holder while it still talked to the earlier process. If it met the new process first, it kept the vote.

**Fix.** It gives up in both cases, and only if that member has voted for it (`forget_vote`). A group of three is safe without this.

**Test.** `a_candidate_does_not_count_a_lost_disks_vote_once_it_has_met_the_successor`, in `consensus/tests/seats.rs`. It was not shown on real processes.

**Cost.** In a site of more than three, one more election timeout if a member votes and restarts within one election. No format or message changes.
