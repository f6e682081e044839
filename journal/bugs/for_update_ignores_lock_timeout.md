# FOR UPDATE ignored lock_timeout

**Found by** an independent test of consumers.

**How it showed.** Under `lock_timeout = '100ms'` a second `FOR UPDATE` waited a second, was given the row, and both blocks committed.

**Cause.** Only advisory locks read the setting, and nothing told of a place that had run out.

**Fix.** The setting bounds the wait in a row's line, [without an error](lock_timeout_fails_locks_that_do_not_conflict.md). Then [only one commits](../ended-locks.md).

**Siblings.** See `skip_locked_gives_row_that_is_locked`.

**Cost.** A wait for a turn at a group's row counts against `lock_timeout` too.

**Test.** The script of this name, and `lock_timeout_ends_the_wait_for_a_row`.
