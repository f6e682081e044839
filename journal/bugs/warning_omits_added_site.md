# The WARNING did not name a port that `apply` had added

**How it showed.** `DROP ROLE` was acknowledged with a WARNING that left out the very port which lacked it. The simulator's seed
60600525 with `--reshape` failed for the same reason.

**Cause.** If the leader's word does not come in time, the gateway names all other sites. It kept the placement that its process
had started with, so it also named sites that had been retired.

**Fix.** `Node::follow_context` gives the gateway each new context.

**Test.** `a_node_that_loses_its_leader_names_a_site_that_has_joined_since_it_started` in the simulator's `lost_changes.rs`, and
`tests/defects/schema/warning_omits_added_site.py`.

**Cost.** None known.
