# A queued write kept little time for its next leader

**Seen.** `writes_that_have_queued_for_long_go_on_to_the_next_leader` failed after an unrelated change of timing: one of six long writes got
`57014` 1.7 s after a failover.

**Cause.** A gateway puts a request's deadline off only when the leader says that it is queued, and it asks often only once that deadline has
passed. So at a failover such a request had anything from nothing to 2 s left, here 0.76 s. That ran out while another had the site to itself.

**Fix.** A request that was queued at its last leader goes to the next with its whole 2 s.
