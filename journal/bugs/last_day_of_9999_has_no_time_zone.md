# The last day of 9999 had no time zone

**Found by** an independent test of the clients.

**How it showed.** `AT TIME ZONE` gave `0A000` for 9999-12-31, the usual value for "no end", so one such row failed a whole report.

**Cause.** The library that has the zones ends at 22:00 on the day before.

**Fix.** A zone's last rule repeats with the calendar, every 400 years. So a late time's offset is looked up a whole number of those earlier.

**Test.** `tests/defects/sql/last_day_of_9999_has_no_time_zone.py`.
