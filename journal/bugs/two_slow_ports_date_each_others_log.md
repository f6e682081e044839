# Two ports that restarted with slow clocks took each other's time for proof

**Found by.** An independent test of the fixes to bookings.

**How it showed.** Cut off from a third, both passed a read of 28 s under `max_lag = '10s'`.

**Cause.** [Any other site's time dated a log again](restarted_port_with_slow_clock_passes_max_lag.md), also one that had the same gap.

**Fix.** A ping says whether its time has such a gap.

**Cost.** None.

**Test.** `tests/defects/bookings/two_slow_ports_date_each_others_log.py`.
