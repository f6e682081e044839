# Leases on free rows held the clock for seconds

**Found by** [overloading a site on one core](../overload-on-one-core.md).

**How it showed.** Under `bench --style locking`, the busy site's late clock stood at one tick for 3.3 s while it could have moved, and its copies grew up to 6 s old. Writes got `55T02` there and at the two idle ports.

**Cause.** A clock that leases have held for 50 ms must move before another is granted. But a node gives a free row to a `FOR UPDATE` by itself, and the leader made that a lease without this check (`Leases::protect`).
Such a lease holds the clock once anyone waits for it. Each lasts 20 ms, and at a busy site the next always began sooner. The longer the clock stood, the more transactions waited.

**Fix.** Such a lease still protects its rows, but does not hold a clock that has been held for too long already.

**Cost.** A writer that waits for such a lease can miss its turn, and waits for the next.

**Test.** `leases_on_free_rows_do_not_hold_the_clock_for_ever_by_overlapping`, in `leader/commit/leases.rs`.
