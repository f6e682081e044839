# A claim said that an open block had committed

**Found by** an independent test of consumers.

**How it showed.** Under `await_standby`, with the standby away, `SKIP LOCKED` in a block was told `40003`, "committed here". Its write was nowhere.

**Cause.** The statement's claims are a commit of their own, and the session reported that as the client's.

**Fix.** A statement that leaves its block open waits for the standby only if it may be a repeat under a request id. The absence of a site is reported only for such a repeat.

**Siblings.** A forwarded statement, and one that claims and then fails under a savepoint.

**Cost.** None. Such a statement is now quicker.

**Test.** The script of this name.
