# A claim and a plain lock had one row, and both committed

**Found by** an independent test of consumers.

**How it showed.** One worker took a job with `SKIP LOCKED` or `NOWAIT` and another with a plain `FOR UPDATE`. Neither changed its row, and both committed.

**Cause.** Claims and the rows' lines did not look at each other, and a replay notices only a changed answer.

**Fix.** The leader remembers [the locks that commits have ended](../ended-locks.md), and refuses the second of two that overlapped.

**Siblings.** Two plain locks, all four strengths, locks in views, functions and subqueries, a transaction in one piece, and `LOCK TABLE` against a row's lock.

**Cost.** For each locked row, a peek and a look in the leader's memory. A block with a plain lock gets `40001` after a change of leader. The refusal waits for format 13.

**Test.** The script of this name, and `tests/sessions/row_locks.rs`.
