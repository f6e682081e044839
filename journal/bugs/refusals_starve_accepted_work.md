# Refusing the excess left no time for the rest

**Found by** [overloading a site on one core](../overload-on-one-core.md).

**How it showed.** Once the leader began to shed, its time for each run rose from 0.6 ms to 12. So its queue took seconds to drain, and writes that it had accepted got `57014`.

**Cause.** With a late lane, a poll runs half a millisecond of transactions, so that local writes are not kept from the log. But each turn of the thread takes in every request that has come.
Refused clients come straight back, so turns grew long, and still had only that half millisecond for the queue.

**Fix.** While work is left over, a poll's allowance grows with the time since the last poll, up to what a site with one lane always has (`Execution::begin_poll`).
It is halved when a turn takes over 100 ms. A first version lacked that, and its followers seem to have lost sight of it: hundreds of writes got `55T01` or `40003`.

**Cost.** When turns take 4 ms or more, a log entry can wait behind up to eight times as much work.

**Test.** `accepted_work_keeps_its_share_of_a_thread_whose_turns_grow_long`, in `leader/commit/execution.rs`.
