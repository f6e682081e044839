# One hung or full disk beside a restart kept a site waiting

**How it showed.** In the simulator, in two ways. One node's log hung and another restarted: the site took no write until the disk answered. Or a leader
whose disk was full or hung lost office with entries that nobody else had, and the others restarted: nobody was elected.

**Cause.** The restarted node waited to be admitted by a majority of voters, and counted the hung one, which acknowledges nothing. And after a census
only the best log can win. Its node [stood without a sync](full_disk_with_best_log_keeps_site_down.md) only if its disk was full, it had itself restarted, and all its entries were synced.

**Fix.** A hello says whether its sender's disk is hung, and such a voter is not counted, so the restarted node takes a census. That is safe beside any number of voters.

A node also stands without a sync if its log has been hung for 3 s, if the other voters are no majority without it, and if its last entries are not synced.
raft-rs asserts that a new leader has synced its log, so `step_with_unsynced_log` tells it so for the one step, and then puts the truth back. The leader's own copy
of an entry still counts only once it is synced, and so do all votes for others and all acknowledgements.

**Test.** `a_restarted_node_does_not_wait_for_a_majority_that_needs_a_hung_disk` and `a_node_with_the_best_log_leads_again_although_its_disk_takes_no_write`.

**Cost.** A new field in each hello. The wait is still some seconds. Two more such stalls are [fixed apart](hung_copier_keeps_site_waiting.md).

**Review.** No fault was found in `step_with_unsynced_log`. Raft's rule for elections needs only that the candidate's log, as it is in memory, holds
every committed entry. What it has not synced it has never acknowledged, and its own copy commits nothing. If it loses power, it is silent until
a majority without it, or a census of all, has given it a term at least as late as the one that it forgot.
`a_leader_that_won_with_an_unsynced_log_may_lose_power_at_any_moment` cuts its power at seven moments after it has won, at three nodes and at five.
