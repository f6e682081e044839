# After a change of leader, an awaited write waits out its time and is warned of every holder

**Found** as what is left of [this bug](handover_holds_answers_for_holders.md) (J52).

**How it shows.** A's leader stops gracefully just after a commit under `await_holders`. The answer comes when its timer ends, and says that a healthy holder is not known to have the write.

**Cause.** The new leader knows neither which answers wait, nor for whom. Its one `SpreadThrough` speaks only of the holders' writers.

**Fix.** It also logs `ShownThrough` for each site that an answer may name, once that site shows all earlier commits. The client's node strikes the site from its waiting answers.

**Cost.** A new event, in format 11.

**Left.** The answer still waits for, and names, its own site if the old leader has stopped, as it does for any node that has just done so. A write that also awaits a standby goes on naming its own site, since that may mean that it has none.

**Test.** The script of this name, and `a_new_leader_warns_of_no_holder_that_has_the_write`.
