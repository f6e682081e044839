# A read under `max_lag = 0` took twice as long at an idle site

**Found by.** An independent test of the latest fixes.

**How it showed.** A query of own rows took 120 ms, and 60 ms at d35c3701.

**Cause.** [Its new question](max_lag_zero_misses_own_sites_write.md) allowed no lag itself, and so waited for the leader's clock after the run had waited for the node's.

**Fix.** A question about own rows takes whatever position the leader gives.

**Cost.** None.

**Test.** `tests/defects/reads/max_lag_zero_waits_for_second_mark.py`.
