# A read that allowed no lag waited for 4 s

**Found by** an independent test of the core.

**How it showed.** Beside a port that was 1.6 s slow, a small read under `max_lag = 0` took 3 to 4 s.

**Cause.** It waited for the copy, and then the leader had a new 2 s to ask the writer.

**Fix.** The runner counts a statement's waits for copies. From 200 ms on, the confirmation and the run after it get only what is left, and the refusal is the `55T02` of that copy.

**Siblings.** A write that finds no row is confirmed in the same way. A wait for a copy before a write goes to the leader is still not counted.

**Cost.** Beside a port that is over about a second slow, such a read is now refused where it was answered late. A `statement_timeout` gives it longer.

**Test.** `tests/defects/reads/fresh_read_outlasts_two_seconds.py`.
