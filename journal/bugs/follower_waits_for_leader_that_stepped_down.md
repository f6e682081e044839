# A node waited for outcomes from a leader that had stepped down

**How it showed.** In seed 502180062 with `--reshape`, at `e5d60b41`, a request with 500 ms to wait was told after 2.8 s that its outcome was unknown (P50).

**Cause.** The leader had gone on to a later term. On a network that repeats and delays many messages, the followers stayed in the old term for 2.7 s, and went on answering its old appends.
The old leader still answered hellos, and no entry was waiting to be committed. So the follower took it for a leader that is there, which is trusted to end every request itself.

**Fix.** A leader whose hello has a later term than the follower's no longer counts as within reach (`Consensus::reachable_leader`). Requests then end at their deadlines. Elections are unchanged.

**Test.** `a_leader_that_reports_a_later_term_is_not_within_reach` in `consensus/tests/seats/stepping_down.rs`. The seed fails at `dca01ee1` too, and passes there with the fix.

**Cost.** None.
