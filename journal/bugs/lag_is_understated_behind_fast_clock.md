# Behind a fast clock, a copy's lag is understated

**How it showed.** The manual stated it. With the writer's clock ahead and its link slow, a read reported less lag than it had, and met a `max_lag` that it should have waited for.

**Fix.** A read adds [the writer's lead](../freshness-as-a-rule.md#lags), as echoed pings bound it.

**Cost.** A site whose own uplink is slower than planned overstates the lag of its copies by as much, and waits longer under `max_lag`.

**Test.** `the_lag_of_a_copy_is_not_understated_behind_a_fast_clock_nor_overstated_behind_a_right_one`.
