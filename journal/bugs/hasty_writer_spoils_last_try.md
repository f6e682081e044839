# A writer with a short timeout could make a block lose every try

**How it showed.** In a review of [an earlier fix](last_try_is_overtaken_by_retry.md), with the real bounds and no fault. Beside a writer with `statement_timeout = 80`, a prompt block lost three times (P21).
A last try that had little time left to queue also got its lease beside a retry's, and lost to that.

**Cause.** Nobody waited for a lease that might outlast their own deadline, and a retry's may last 100 to 300 ms. The earlier fix made an exception only for a request for a lease that meets a last try's.

**Fix.** A writer with a timeout of its own waits for a last try too, and a last try waits for any lease in its way (`Lease::is_worth_awaiting` in `core/src/leader/commit/leases.rs`).
A writer without one went ahead if it had used nearly all of its 2 s, until [another fix](last_try_is_overtaken_by_late_writer.md).

**Test.** `a_last_try_is_not_overtaken_by_a_writer_whose_timeout_is_shorter_than_a_lease` and `a_last_try_waits_for_all_the_lease_of_a_retry_that_would_spoil_it`, in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** Such a writer gets `57014` if the last try really takes longer than its timeout.
