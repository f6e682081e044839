# An empty node that alone remembered a claim was never admitted

**How it showed.** In random runs of the consensus crate with several machines for a member. A node with an empty disk stayed `Recovering` for good beside a healthy leader, and gave no advice.

**Cause.** It had heard a claim to the leader's seat from a process that then died, and the others had gone on with another machine in its place. So it took the leader for replaced, and dropped its admission.
Nobody learned of that claim, since a member's seats are taken in only once it has the group's id, which comes with the admission.

**Fix.** It takes the id from such an admission, and nothing else. The leader then learns of the claim and restarts, as it does if any other member brings one.

**Test.** `an_empty_node_that_alone_remembers_a_claim_is_still_admitted`, in `consensus/tests/seats.rs`. It was not shown on real processes.

**Cost.** In that case, a restart of each member whose seat was claimed. No format or message changes.
