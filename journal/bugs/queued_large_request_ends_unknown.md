# A large request that had queued for three minutes got 40003 with no fault

**How it showed.** In the simulator, a request of over 64 KiB waited behind 44 [long writes](queued_long_writes_are_refused.md). Its node gave it up as unknown, while the leader still had it.

**Cause.** A node hears that a request is queued only in reply to a repeat of it. It repeats a large one half as often each time, so that in the end a minute passed without word.

**Fix.** The wait between repeats stops growing at 30 s (`Gateway::sweep`).

**Test.** `a_large_request_is_not_given_up_as_unknown_after_minutes_in_the_queue` in `simulator/tests/promises/lanes/long_writes.rs`.

**Cost.** Such a request is sent to the leader again every 30 s while it waits.
