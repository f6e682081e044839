# A write that committed near its deadline, and then lost its leader, was answered too late

**How it showed.** Two simulated runs at `4c7edf24` failed `Availability`. In seed 335 a write with a timeout of 84 ms was answered after 2.31 s, where 2.08 are
allowed. In seed 187 of `--even` one with no timeout took 4.01 s against 4. Both answers were right.

**Cause.** The [wait for holders](../waiting-for-holders.md), and not the slower pings or the late sealing that we suspected first. Each write's node heard of its commit
after its deadline, by 0.4 and 0.2 s, and the leader died before it had said that the holders were done. The node's own timer then ran its full 1.8 s. The leader
already cut the wait of an overdue write, but the node was not told, and the cut began only once the usual 2 s were over, whatever the client's timeout.

**Fix.** The floor passes a write at most 0.25 s after its deadline (`Timeouts::holders_haste`), so the wait ends 1.3 s after that deadline, or 1.05 s after the commit if that is later. The cut is logged
with the outcome, and the node's timer goes by it. The node cannot work it out by itself, since it does not know how long its request took to reach the leader. An outcome with
no cut has the same bytes as before.

**Cost.** None for a write that commits over 0.5 s before its deadline. After any other, the writers at a trailing holder wait for their clock up to 0.75 s sooner.

**Left.** The wait cannot be shorter than an assurance. So a node that hears of such a commit over 0.7 s late can still overrun the 2 s.

**Test.** `a_replan_that_commits_near_its_deadline_is_answered_in_time_without_its_leader` in `simulator/tests/promises/replaced_plans.rs`.
