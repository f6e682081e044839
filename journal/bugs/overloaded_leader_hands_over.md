# An overloaded leader took its links for slow

**Found by** [overloading a site on one core](../overload-on-one-core.md).

**How it showed.** With no fault, the leader logged that another node had better links and handed over, up to twice in 10 s of overload. Each successor got all open requests at once, and took on a new burst of 1.5 s before it shed.

**Cause.** The leader's echoes wait for its own long turns, so a follower's round trips were far shorter.

**Fix.** If the leader is overloaded, and its longest recent turn explains the difference, a follower must be better for 5 s (`ROUNDS_TO_WIN_UNDER_LOAD`).
It still hands over then, because its machine may be the slow one. A link that is cut, or slower than its turns explain, is treated as before.

**Cost.** An overloaded leader on a starved machine keeps the lead about 4 s longer. So does one whose link is slower by less than 80 ms and three of its turns.

**Test.** `a_leader_that_is_slow_from_its_own_work_first_has_time_to_shed_that`, in `link_survey.rs`.
