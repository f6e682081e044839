# After a change of leader, an awaited write waits out its time and is warned of every holder

**Open.** It is what is left of [this bug](handover_holds_answers_for_holders.md) (J52).

**How it shows.** A's leader stops gracefully just after a commit under `await_holders`. The answer comes when its timer ends, and says that a healthy holder is not known to have the write.

**Cause.** The new leader knows neither which answers wait, nor for whom. Its one `SpreadThrough` speaks only of the holders' writers.

**What a fix needs.** An event by which it says, for each holder, that all earlier commits are shown there. This has not been tried.

**Test.** The script of this name, which is expected to fail.
