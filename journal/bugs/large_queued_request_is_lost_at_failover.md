# A queued request of over 64 KiB got `40003` at a failover

**How it showed.** [An independent review](../independent-review.md) of the queue of long writes found it (P131).

**Cause.** A node puts off a request's deadline whenever the leader says that it is queued, and the leader said so only in reply to a repeat. A large request is repeated less and less often.
So its deadline had usually passed when the leader died, and its node gave it up at once.

**Fix.** While a node has a large request open, it sends a message with no request every 450 ms, which the leader answers like a repeat (`Gateway::ask_about_queue`). A leader of an earlier release ignores it.

**Cost.** That small message. No format changes.

**Test.** `so_does_a_large_request_that_has_not_been_repeated_for_long`, in `simulator/tests/promises/lanes/long_writes.rs`.
