# Each election reset the age of the last comparison, and forgot a dispute

**How it showed.** In the simulator, a new leader reported no mismatch and a fresh age, though its members still differed. With frequent
elections no pass ends, and `TidemarkCompareOverdue` never fired.

**Cause.** Both lived only in the leader's coordinator.

**Fix.** Each node keeps them across elections. The leader tells its members at the end of a pass, and every 5 s while there is a dispute
or a pass is overdue (`core/src/compare/coordinator.rs`).

**Test.** `a_new_leader_knows_of_a_dispute_and_of_how_long_ago_all_was_compared`.

**Cost.** A new message within a site. They are not saved, so after the whole site has restarted both begin again, until the next pass.
