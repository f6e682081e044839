# A port that restarted with a slow clock passed a 27 s old read under `max_lag = 10s`

**Found by.** An independent test of the manual's admitted limits.

**How it showed.** The port was cut off, and its clock was an hour behind. It reported almost no lag, and gave no WARNING.

**Cause.** Its time went on from its log, so its downtime counted for nothing.

**Fix.** A node whose wall clock is more than 10 s behind its log, before it has heard any other, notes that nothing up to there can be dated. Such a position is reported as old as time itself, and no `max_lag` but 0 takes it. That outlasts a `resume`, and ends when another site's time is heard, which the members pass on. Our first version never ended it, and the simulator's check that no lag is overstated caught that. We then let that check accept "unknown" in any run whose clocks were over 10 s apart, and an independent reading found that it would miss that very mistake. Now it does so only after some wall clock has been over 10 s behind, and from a node's start until it serves a view made after it heard a sure time (`time_gaps.rs`). The mistake is planted as `TimeGapNeverEnds`.

**What is left.** A clock that is slow by less than the downtime plus 10 s is not behind the log. The node then has the same disk and the same readings as after a shorter stop with a right clock, so no rule can tell the two apart without refusing every bounded read at a restarted port that is cut off. `restart_with_slightly_slow_clock_hides_downtime.py` shows it, and is expected to fail.

**Cost.** Reads under `max_lag` are refused at such a port however wide the bound is.

**Test.** `tests/defects/bookings/restarted_port_with_slow_clock_passes_max_lag.py`, and a unit test in `network_time.rs`.
