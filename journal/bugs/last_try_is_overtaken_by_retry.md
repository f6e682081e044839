# A block's third try lost to a retry that could not wait

**How it showed.** Seed 330010001 with `--mixed --retire`, on the day that those runs were added: a block lost three times with no fault (P21). The leader gave a last try and another
block's retry their leases at the same instant, although the retry would change a row that the last try had read.

**Cause.** Nobody waits for a lease that may outlast their own deadline. That held for a request for a lease too, which then got one beside the other, and the COMMIT of a retry waits for nobody.
A last try's lease may last 300 ms. The seed allowed 500 ms in the queue. With the real bounds the request must have used nearly all its time, or have a short `statement_timeout`.

**Fix.** A request for a lease always waits for a last try's (`Leases::blocker` in `core/src/leader/commit/leases.rs`).

**Test.** `a_last_try_is_not_overtaken_by_a_retry_that_cannot_wait_for_all_its_lease`, in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** Such a request runs out of time if the last try really takes that long.
