# The simulator blamed a block for missing a write that was answered after it began

**How it showed.** Seed 876 failed with `Freshness`, once the check of replaced rows also judged transactions that write the table that they read.

| time | what happened |
| --- | --- |
| 4.291 s | A retry at B queues for a group's row. Its request reads only B's own rows. |
| 4.720 s | A answers a write of one of its rows. |
| 4.747 s | The retry gets its lease, which stops B's clock. |
| 4.774 s | Its COMMIT is sent, runs at the lease's tick, and lacks A's write. |

**Cause.** The check was wrong, and the store was right: the block began 429 ms before that answer. The check dates a block from its request for a lease
if that lease stopped the clock, and otherwise from its COMMIT. It told such a lease by the request's reads alone. `Leases::grant` also counts the rows
that the block queues for, as it did in `d253b174`.

**Wrong guesses.** The [gap after a change of leader, and clocks that differ](booking_uses_late_row_after_its_closing.md). The trace needs neither, and this seed's clocks are exact.

**Fix.** `lease_asked_at` in `simulator/src/check/replaced_rows.rs` counts those rows too. No transaction is left out. Such a block must still see
every write that was answered before it asked for its lease, and is still dated from its COMMIT unless it is a retry and ran at the lease's very tick.

**Cost.** None. The store is unchanged.

**Test.** Seed 876, one of the thousand in `simulator/tests/seeds.rs`.
