# A node waited for an outcome from a leader that could not commit

**How it showed.** Seed 7020939: an unknown outcome after 4.1 s, and only because the leader was killed. Seed 50102044 at `a4fe59d` was alike. In a script
where the logs of the leader and of one follower hang, a write at the other follower had no answer after 20 s.

**Cause.** A leader ends every request itself, and a long one may compute for 30 s. So a node that could reach its leader waited 62 s past the deadline. But
the refusal travels in the log, which a leader that answers may be unable to commit.

**Fix.** The gateway watches the first uncommitted entry in its own log. If that has been the same for 1.5 s, a request that is 1.5 s past its deadline is given up as unknown.

**Test.** `an_outcome_is_given_up_in_time_if_the_leader_answers_but_cannot_commit` in `simulator/tests/promises/stalls.rs`. The next test there shows that syncs of 700 ms are still waited for.

**Cost.** An overdue write whose site commits nothing for 1.5 s gets `40003`, where it might have had its true outcome later.
