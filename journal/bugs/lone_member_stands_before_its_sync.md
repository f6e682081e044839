# A site's only node could panic after it had stepped down

**How it showed.** On a busy machine, `retire` once gave up on a survivor with one node, which "has had no leader that could log" the new admin site. That node's log was not kept, so this cause is inferred.

**Cause.** A leader steps down when it applies an appointment, and stands again 5 ms later. A lone member wins at once, and raft-rs asserts that a new leader's whole log is synced. An entry that it had proposed meanwhile might not be.

**Fix.** A lone member stands only once its log is synced.

**Test.** `a_lone_member_that_steps_down_leads_again_as_soon_as_its_last_entry_is_synced`, which met that assertion.
