# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- **The simulator's check of the 2 s may be narrower than the queue of long writes.** It takes a write for long only if it computes, while the leader also queues one that reads much of a feed.
  One seed had such a write wait for 19 s and then commit. [The check failed](independent-review.md#the-second-look-at-the-queue-of-long-writes), and has not been changed. That seed now takes another course, which is no cure.
  It is not settled whether the check or the wait is wrong. It costs only time.
