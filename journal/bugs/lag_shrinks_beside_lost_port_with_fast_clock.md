# A port understated its lag by an eighth once a port with a fast clock was cut off

**Found by.** An independent test of the core under wrong clocks.

**How it showed.** With the other port's clock 8 s fast, a view that was 16 s old passed `max_lag = '15s'`.

**Cause.** The sites' time follows the fastest clock. When that is no longer heard, the time runs an eighth slow until it is back at the wall clock, and lags were measured by it.

**Fix.** The time keeps count of what it has lost, less what it has been moved forward since, and a position's age includes as much of that as can have been lost after it. `max_lag`, `lag_ms` and `tidemark.copies` all go by that age.

**Cost.** None.

**Test.** `tests/defects/reads/lag_shrinks_beside_lost_port_with_fast_clock.py`, and a unit test in `network_time.rs`.
