# A restart of a leader held its site's answers for 1.8 s

**How it showed.** In the first run of `tests/upgrade/run`, one port answered nothing for 1.83 s, where 0.5 are allowed. `pg_stat_activity` had its writes waiting
for `Holders`, while `status` said that all was well. The handover itself took 5 ms.

**Cause.** Only the leader that committed a write could end its [wait for holders](../waiting-for-holders.md). After any change of leader, the client's node ran out its own
timer. The manual said so, but nobody had counted that every restart of a leader pays it.

**Fix.** A new leader waits once until each holder can see all that was committed before, or has been passed over, and logs that. It needs to know nothing of the waiting answers.

**Left.** An answer still runs out its timer if the placement takes a step meanwhile.

**Test.** `a_new_leader_ends_the_wait_for_holders_that_the_last_one_began` in `simulator/tests/promises/replaced_plans.rs`, and the planted mistake `AnswerAtTakeOver`.
